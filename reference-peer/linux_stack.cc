// The back end over the Linux kernel's SCTP.
#include <netinet/in.h>
#include <netinet/sctp.h>
#include <sys/epoll.h>
#include <sys/resource.h>

#include <array>
#include <fstream>

#include "socket_api.h"

namespace hitless::peer {
namespace {

void SetSysctl(const std::string& name, std::optional<uint32_t> value) {
  if (!value) return;
  std::ofstream file("/proc/sys/net/sctp/" + name);
  if (!(file << *value << std::flush)) Require(-1, "net.sctp." + name);
}

void SetSysctls(const Options& options) {
  SetSysctl("udp_port", options.udp_port);
  SetSysctl("encap_port", options.remote_udp_port.value_or(options.udp_port));
  // The kernel refuses a minimum above the maximum, even in passing.
  if (options.rto_min_ms) SetSysctl("rto_min", 1);
  SetSysctl("rto_max", options.rto_max_ms);
  SetSysctl("rto_min", options.rto_min_ms);
  SetSysctl("rto_initial", options.rto_initial_ms);
  SetSysctl("hb_interval", options.heartbeat_ms);
  if (options.sack_delay_ms != 0u) SetSysctl("sack_timeout", options.sack_delay_ms);
  SetSysctl("path_max_retrans", options.path_max_retrans);
  SetSysctl("association_max_retrans", options.association_max_retrans);
  SetSysctl("pf_enable", options.quick_failover);
  SetSysctl("auth_enable", options.asconf);
  SetSysctl("addip_enable", options.asconf);
  for (const auto& [name, value] : options.sysctls) SetSysctl(name, value);
}

void SetBuffer(int socket, int forced, int capped, int bytes) {
  if (setsockopt(socket, SOL_SOCKET, forced, &bytes, sizeof bytes) == 0) return;
  Require(setsockopt(socket, SOL_SOCKET, capped, &bytes, sizeof bytes), "socket buffer");
}

class LinuxStack final : public Stack {
 public:
  LinuxStack(const Options& options, Listener& listener)
      : options_(options), listener_(listener), epoll_(Require(epoll_create1(0), "epoll_create1")) {
    SetSysctls(options);
    rlimit descriptors;
    getrlimit(RLIMIT_NOFILE, &descriptors);
    descriptors.rlim_cur = descriptors.rlim_max;
    setrlimit(RLIMIT_NOFILE, &descriptors);
  }

  void OpenSocket(std::span<const Address> local, bool listening) override {
    const auto number = static_cast<SocketNumber>(sockets_.size());
    const int raw = Require(socket(FamilyOf(local), SOCK_SEQPACKET | SOCK_NONBLOCK, IPPROTO_SCTP), "SCTP socket");
    sockets_.push_back(raw);
    // The kernel doubles the figure, and advertises half of the result.
    SetBuffer(raw, SO_RCVBUFFORCE, SO_RCVBUF, options_.receive_window);
    SetBuffer(raw, SO_SNDBUFFORCE, SO_SNDBUF, options_.send_buffer);
    const auto set = [raw](int name, const void* value, socklen_t length) {
      return setsockopt(raw, IPPROTO_SCTP, name, value, length);
    };
    const int off = 0, on = 1;
    Require(set(SCTP_I_WANT_MAPPED_V4_ADDR, &off, sizeof off), "SCTP_I_WANT_MAPPED_V4_ADDR");
    Require(set(SCTP_RECVNXTINFO, &on, sizeof on), "SCTP_RECVNXTINFO");
    const sctp_sack_info prompt{SCTP_FUTURE_ASSOC, 0, 1};
    if (options_.sack_delay_ms == 0u) Require(set(SCTP_DELAYED_SACK, &prompt, sizeof prompt), "SCTP_DELAYED_SACK");
    ConfigureSocket(options_, set);
    for (const Address& address : local) Require(-SetBound(number, address, true), "bind");
    if (listening) Require(listen(raw, kListenBacklog), "listen");
    SetReading(number, true);
  }

  void SetReading(SocketNumber socket, bool reading) override {
    epoll_event event{EPOLLIN, {.u32 = socket}};
    const int result = epoll_ctl(epoll_, reading ? EPOLL_CTL_ADD : EPOLL_CTL_DEL, sockets_[socket], &event);
    if (result < 0 && errno != EEXIST && errno != ENOENT) Require(result, "epoll_ctl");
  }

  int Dial(SocketNumber socket, std::span<const Address> remote, Handle& handle) override {
    sctp_assoc_t id = 0;
    const int error = ErrorOf(sctp_connectx(sockets_[socket], reinterpret_cast<sockaddr*>(Pack(remote).data()),
                                            static_cast<int>(remote.size()), &id));
    handle = {socket, static_cast<uint32_t>(id)};
    return error == EINPROGRESS ? 0 : error;
  }

  int Send(Handle handle, const Entry& message, const uint8_t* payload) override {
    return Submit(handle, SendInfo(handle, 0, message), payload, message.size);
  }

  int Shutdown(Handle handle) override { return Submit(handle, SendInfo(handle, SCTP_EOF), nullptr, 0); }
  int Abort(Handle handle) override { return Submit(handle, SendInfo(handle, SCTP_ABORT), nullptr, 0); }

  int SetBound(SocketNumber socket, const Address& local, bool bound) override {
    return ErrorOf(sctp_bindx(sockets_[socket], reinterpret_cast<sockaddr*>(Pack({&local, 1}).data()), 1,
                              bound ? SCTP_BINDX_ADD_ADDR : SCTP_BINDX_REM_ADDR));
  }

  int AskPrimary(Handle handle, const Address& local) override {
    const sctp_setpeerprim request = PrimaryRequest(handle, local);
    return ErrorOf(
        setsockopt(sockets_[handle.socket], IPPROTO_SCTP, SCTP_SET_PEER_PRIMARY_ADDR, &request, sizeof request));
  }

  StackCounters Counters() override {
    StackCounters counters;
    std::ifstream file("/proc/net/sctp/snmp");
    std::string name;
    for (uint64_t value; file >> name >> value;) {
      if (name == "SctpT3RtxExpireds") counters.timeouts = value;
      if (name == "SctpFastRetransmits") counters.fast_retransmits = value;
    }
    return counters;
  }

  int descriptor() const override { return epoll_; }

  void Read() override {
    std::array<epoll_event, kReadsPerTurn> ready;
    const int count = epoll_wait(epoll_, ready.data(), ready.size(), 0);
    for (int i = 0; i < count; ++i) {
      for (int reads = 1; ReadOne(ready[i].data.u32) && reads < kReadsPerTurn;) ++reads;
    }
  }

 private:
  // Returns whether more is waiting. Asking with one more read would be dear in a guest.
  bool ReadOne(SocketNumber socket) {
    alignas(cmsghdr) char control[CMSG_SPACE(sizeof(sctp_rcvinfo)) + CMSG_SPACE(sizeof(sctp_nxtinfo))];
    iovec space{buffer_.get(), kReadBufferBytes};
    sockaddr_storage from{};
    msghdr message{&from, sizeof from, &space, 1, control, sizeof control, 0};
    const ssize_t size = recvmsg(sockets_[socket], &message, 0);
    if (size <= 0) return false;
    sctp_rcvinfo info{};
    bool more = false;
    for (cmsghdr* item = CMSG_FIRSTHDR(&message); item != nullptr; item = CMSG_NXTHDR(&message, item)) {
      if (item->cmsg_type == SCTP_RCVINFO) std::memcpy(&info, CMSG_DATA(item), sizeof info);
      more |= item->cmsg_type == SCTP_NXTINFO;
    }
    Deliver(listener_, socket, {buffer_.get(), static_cast<size_t>(size)}, message.msg_flags, info, from);
    return more;
  }

  int Submit(Handle handle, const sctp_sndinfo& info, const uint8_t* bytes, size_t size) {
    alignas(cmsghdr) char control[CMSG_SPACE(sizeof info)]{};
    iovec payload{const_cast<uint8_t*>(bytes), size};
    msghdr message{nullptr, 0, &payload, 1, control, sizeof control, 0};
    cmsghdr* item = CMSG_FIRSTHDR(&message);
    item->cmsg_len = CMSG_LEN(sizeof info);
    item->cmsg_level = IPPROTO_SCTP;
    item->cmsg_type = SCTP_SNDINFO;
    std::memcpy(CMSG_DATA(item), &info, sizeof info);
    return ErrorOf(sendmsg(sockets_[handle.socket], &message, MSG_NOSIGNAL));
  }

  const Options& options_;
  Listener& listener_;
  const int epoll_;
  std::vector<int> sockets_;
  const std::unique_ptr<uint8_t[]> buffer_{new uint8_t[kReadBufferBytes]};
};

}  // namespace

std::unique_ptr<Stack> MakeLinuxStack(const Options& options, Stack::Listener& listener) {
  return std::make_unique<LinuxStack>(options, listener);
}

}  // namespace hitless::peer
