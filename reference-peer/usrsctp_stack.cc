// The back end over libusrsctp, with the library's own threads and its own UDP and raw sockets.
#include <dlfcn.h>
#include <sys/eventfd.h>
#include <usrsctp.h>

#include <deque>
#include <utility>

#include "socket_api.h"
#include "turn_taking.h"

namespace hitless::peer {
namespace {

void SetSysctl(const std::string& name, std::optional<uint32_t> value) {
  if (!value) return;
  void* setter = dlsym(RTLD_DEFAULT, ("usrsctp_sysctl_set_" + name).c_str());
  if (setter == nullptr) Fail("usrsctp has no setting " + name);
  Require(reinterpret_cast<int (*)(uint32_t)>(setter)(*value), name);
}

void SetSysctls(const Options& options) {
  SetSysctl("sctp_rto_initial_default", options.rto_initial_ms);
  SetSysctl("sctp_rto_min_default", options.rto_min_ms);
  SetSysctl("sctp_rto_max_default", options.rto_max_ms);
  SetSysctl("sctp_heartbeat_interval_default", options.heartbeat_ms);
  SetSysctl("sctp_delayed_sack_time_default", options.sack_delay_ms);
  if (options.sack_delay_ms == 0u) SetSysctl("sctp_sack_freq_default", 1);
  SetSysctl("sctp_path_rtx_max_default", options.path_max_retrans);
  SetSysctl("sctp_assoc_rtx_max_default", options.association_max_retrans);
  if (options.quick_failover) SetSysctl("sctp_path_pf_threshold", *options.quick_failover ? 0 : 0xFFFF);
  SetSysctl("sctp_auth_enable", options.asconf);
  SetSysctl("sctp_asconf_enable", options.asconf);
  if (options.unlimited_chunk_sends) SetSysctl("sctp_max_retran_chunk", 0);
  for (const auto& [name, value] : options.sysctls) SetSysctl(name, value);
}

// The library has no API for its kernel sockets: it fixes their buffers at 128 KB, and says nothing if it could not
// get the one that it needs.
void EnlargeKernelSockets(int protocol_needed) {
  constexpr int kBufferBytes = 16 << 20;
  constexpr int kDescriptorsToSearch = 1024;
  bool found = false;
  for (int descriptor = 0; descriptor < kDescriptorsToSearch; ++descriptor) {
    int protocol = 0;
    socklen_t length = sizeof protocol;
    if (getsockopt(descriptor, SOL_SOCKET, SO_PROTOCOL, &protocol, &length) < 0 || protocol != protocol_needed)
      continue;
    found = true;
    for (const auto& [forced, capped] : {std::pair{SO_RCVBUFFORCE, SO_RCVBUF}, std::pair{SO_SNDBUFFORCE, SO_SNDBUF}}) {
      if (setsockopt(descriptor, SOL_SOCKET, forced, &kBufferBytes, sizeof kBufferBytes) == 0) continue;
      Require(setsockopt(descriptor, SOL_SOCKET, capped, &kBufferBytes, sizeof kBufferBytes), "kernel buffer");
    }
  }
  if (!found) Fail("usrsctp got no kernel socket: the UDP port is taken, or raw sockets are not allowed");
}

class UsrsctpStack final : public Stack {
 public:
  UsrsctpStack(const Options& options, Listener& listener, std::mutex& turn)
      : options_(options), listener_(listener), turn_(turn), bell_(Require(eventfd(0, EFD_NONBLOCK), "eventfd")) {
    if (!options.parallel) MakeOtherThreadsTake(turn);
    usrsctp_init(options.udp_port, nullptr, nullptr);
    SetSysctls(options);
    EnlargeKernelSockets(options.udp_port != 0 ? IPPROTO_UDP : IPPROTO_SCTP);
  }

  void OpenSocket(std::span<const Address> local, bool listening) override {
    struct socket* raw = usrsctp_socket(FamilyOf(local), SOCK_SEQPACKET, IPPROTO_SCTP, nullptr, nullptr, 0, nullptr);
    if (raw == nullptr) Require(-1, "usrsctp_socket");
    Socket& socket = sockets_.emplace_back(Socket{this, raw, static_cast<SocketNumber>(sockets_.size())});
    Require(usrsctp_set_non_blocking(raw, 1), "usrsctp_set_non_blocking");
    Require(usrsctp_setsockopt(raw, SOL_SOCKET, SO_RCVBUF, &options_.receive_window, sizeof(int)), "receive window");
    Require(usrsctp_setsockopt(raw, SOL_SOCKET, SO_SNDBUF, &options_.send_buffer, sizeof(int)), "send buffer");
    const auto set = [raw](int name, const void* value, socklen_t length) {
      return usrsctp_setsockopt(raw, IPPROTO_SCTP, name, value, length);
    };
    sctp_udpencaps encapsulation{};
    encapsulation.sue_port = htons(options_.remote_udp_port.value_or(options_.udp_port));
    Require(set(SCTP_REMOTE_UDP_ENCAPS_PORT, &encapsulation, sizeof encapsulation), "remote UDP port");
    ConfigureSocket(options_, set);
    Require(usrsctp_bind(raw, reinterpret_cast<sockaddr*>(Pack(local.first(1)).data()), local[0].length()), "bind");
    for (const Address& other : local.subspan(1)) Require(-SetBound(socket.number, other, true), "bindx");
    Require(usrsctp_set_upcall(raw, OnActivity, &socket), "usrsctp_set_upcall");
    if (listening) Require(usrsctp_listen(raw, kListenBacklog), "listen");
  }

  void SetReading(SocketNumber socket, bool reading) override {
    sockets_[socket].reading = reading;
    if (reading) Defer(sockets_[socket]);
  }

  int Dial(SocketNumber socket, std::span<const Address> remote, Handle& handle) override {
    handle.socket = socket;
    return ErrorOf(usrsctp_connectx(sockets_[socket].raw, reinterpret_cast<sockaddr*>(Pack(remote).data()),
                                    static_cast<int>(remote.size()), &handle.id));
  }

  int Send(Handle handle, const Entry& message, const uint8_t* payload) override {
    return Submit(handle, SendInfo(handle, 0, message), payload, message.size);
  }

  int Shutdown(Handle handle) override { return Submit(handle, SendInfo(handle, SCTP_EOF), "", 0); }

  // A non-blocking socket refuses even an abort while its send queue is full. A blocking one does it at once.
  int Abort(Handle handle) override {
    usrsctp_set_non_blocking(sockets_[handle.socket].raw, 0);
    const int error = Submit(handle, SendInfo(handle, SCTP_ABORT), "", 0);
    usrsctp_set_non_blocking(sockets_[handle.socket].raw, 1);
    Defer(sockets_[handle.socket]);
    return error;
  }

  int SetBound(SocketNumber socket, const Address& local, bool bound) override {
    return ErrorOf(usrsctp_bindx(sockets_[socket].raw, reinterpret_cast<sockaddr*>(Pack({&local, 1}).data()), 1,
                                 bound ? SCTP_BINDX_ADD_ADDR : SCTP_BINDX_REM_ADDR));
  }

  int AskPrimary(Handle handle, const Address& local) override {
    const sctp_setpeerprim request = PrimaryRequest(handle, local);
    return ErrorOf(usrsctp_setsockopt(sockets_[handle.socket].raw, IPPROTO_SCTP, SCTP_SET_PEER_PRIMARY_ADDR, &request,
                                      sizeof request));
  }

  StackCounters Counters() override {
    sctpstat statistics;
    usrsctp_get_stat(&statistics);
    return {statistics.sctps_timodata, statistics.sctps_sendfastretrans};
  }

  int descriptor() const override { return bell_; }

  void Read() override {
    std::vector<Socket*> sockets;
    {
      const std::lock_guard lock(deferred_mutex_);
      eventfd_t rings;
      eventfd_read(bell_, &rings);
      sockets.swap(deferred_);
      for (Socket* socket : sockets) socket->deferred = false;
    }
    for (Socket* socket : sockets) Drain(*socket);
  }

  // The library makes no upcall for what its timers find, such as a lost association.
  void Sweep() override {
    for (Socket& socket : sockets_) Drain(socket);
  }

 private:
  struct Socket {
    bool readable() const { return usrsctp_get_events(raw) & SCTP_EVENT_READ; }

    UsrsctpStack* stack;
    struct socket* raw;
    SocketNumber number;
    bool reading = true;
    bool deferred = false;
  };

  // Runs on the library's receiving thread after each packet. Reading here saves a wake-up for each message. With
  // --parallel, a main thread that is awake anyway reads instead, so the receiving thread never waits.
  static void OnActivity(struct socket*, void* argument, int) {
    Socket& socket = *static_cast<Socket*>(argument);
    if (!socket.readable()) return;
    if (std::unique_lock turn(socket.stack->turn_, std::defer_lock); LibraryThreadHasTurn() || turn.try_lock()) {
      if (socket.stack->Drain(socket)) eventfd_write(socket.stack->bell_, 1);
      socket.stack->listener_.OnTurnEnded();
    } else {
      socket.stack->Defer(socket);
    }
  }

  void Defer(Socket& socket) {
    const std::lock_guard lock(deferred_mutex_);
    if (std::exchange(socket.deferred, true)) return;
    if (deferred_.empty()) eventfd_write(bell_, 1);
    deferred_.push_back(&socket);
  }

  // Returns whether there were events, which may have given the main thread something to do.
  bool Drain(Socket& socket) {
    bool events = false;
    for (int reads = 0; socket.reading && socket.readable(); ++reads) {
      if (reads == kReadsPerTurn) {
        Defer(socket);
        break;
      }
      sctp_rcvinfo info{};
      sockaddr_storage from{};
      socklen_t info_length = sizeof info, from_length = sizeof from;
      unsigned info_type = 0;
      int flags = 0;
      const ssize_t size =
          usrsctp_recvv(socket.raw, buffer_.get(), kReadBufferBytes, reinterpret_cast<sockaddr*>(&from), &from_length,
                        &info, &info_length, &info_type, &flags);
      if (size <= 0) break;
      events |= (flags & MSG_NOTIFICATION) != 0;
      Deliver(listener_, socket.number, {buffer_.get(), static_cast<size_t>(size)}, flags, info, from);
    }
    return events;
  }

  int Submit(Handle handle, sctp_sndinfo info, const void* bytes, size_t size) {
    return ErrorOf(
        usrsctp_sendv(sockets_[handle.socket].raw, bytes, size, nullptr, 0, &info, sizeof info, SCTP_SENDV_SNDINFO, 0));
  }

  const Options& options_;
  Listener& listener_;
  std::mutex& turn_;
  const int bell_;
  std::deque<Socket> sockets_;
  std::mutex deferred_mutex_;
  std::vector<Socket*> deferred_;
  const std::unique_ptr<uint8_t[]> buffer_{new uint8_t[kReadBufferBytes]};
};

}  // namespace

std::unique_ptr<Stack> MakeUsrsctpStack(const Options& options, Stack::Listener& listener, std::mutex& turn) {
  return std::make_unique<UsrsctpStack>(options, listener, turn);
}

}  // namespace hitless::peer
