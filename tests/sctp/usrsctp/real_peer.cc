#include "real_peer.h"

#include <sys/time.h>
#include <unistd.h>
#include <usrsctp.h>

#include <atomic>
#include <fstream>
#include <thread>

namespace {

// Odd, so that every time that it sends shows its byte order.
std::atomic<int64_t> virtual_microseconds = 1'000'000'001;

}  // namespace

// The library measures round trips with this.
extern "C" int gettimeofday(timeval* time, void*) noexcept {
  *time = {virtual_microseconds / 1'000'000, virtual_microseconds % 1'000'000};
  return 0;
}

namespace hitless::sctp::testing {
namespace {

constexpr uint32_t kTimeoutMs = RealPeer::kTimeout / 1ms;

void SetCarrierTimers() {
  usrsctp_sysctl_set_sctp_rto_initial_default(kTimeoutMs);
  usrsctp_sysctl_set_sctp_rto_min_default(kTimeoutMs);
  usrsctp_sysctl_set_sctp_rto_max_default(kTimeoutMs);
  usrsctp_sysctl_set_sctp_init_rto_max_default(kTimeoutMs);
  usrsctp_sysctl_set_sctp_path_rtx_max_default(3);
  usrsctp_sysctl_set_sctp_assoc_rtx_max_default(10);
  usrsctp_sysctl_set_sctp_heartbeat_interval_default(1000);
  usrsctp_sysctl_set_sctp_asconf_enable(0);
}

bool Sleeps(pid_t thread) {
  std::ifstream stat("/proc/self/task/" + std::to_string(thread) + "/stat");
  std::string line;
  return std::getline(stat, line) && line.find(") S ") != std::string::npos;
}

}  // namespace

RealPeer::RealPeer(uint16_t port) {
  static bool started = false;
  if (!std::exchange(started, true)) usrsctp_init_nothreads(0, Output, nullptr);
  SetCarrierTimers();
  usrsctp_register_address(this);
  socket_ = usrsctp_socket(AF_CONN, SOCK_STREAM, IPPROTO_SCTP, nullptr, nullptr, 0, nullptr);
  const int on = 1;
  usrsctp_setsockopt(socket_, IPPROTO_SCTP, SCTP_NODELAY, &on, sizeof on);
  usrsctp_set_non_blocking(socket_, 1);
  sockaddr_conn address{.sconn_family = AF_CONN, .sconn_port = htons(port), .sconn_addr = this};
  HITLESS_ASSERT(usrsctp_bind(socket_, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0);
  address.sconn_port = htons(kServicePort);
  usrsctp_connect(socket_, reinterpret_cast<sockaddr*>(&address), sizeof address);
}

RealPeer::~RealPeer() {
  const linger abort{.l_onoff = 1, .l_linger = 0};
  usrsctp_setsockopt(socket_, SOL_SOCKET, SO_LINGER, &abort, sizeof abort);
  usrsctp_close(socket_);
  usrsctp_deregister_address(this);
}

int RealPeer::Output(void* self, void* packet, size_t size, uint8_t, uint8_t) {
  RealPeer& peer = *static_cast<RealPeer*>(self);
  peer.sent.emplace_back(static_cast<uint8_t*>(packet), static_cast<uint8_t*>(packet) + size);
  if (peer.during_next_packet_) std::exchange(peer.during_next_packet_, nullptr)();
  return 0;
}

void RealPeer::PassTime(Duration duration) {
  virtual_microseconds += duration / 1us;
  usrsctp_handle_timers(static_cast<uint32_t>(duration / 1ms));
}

bool RealPeer::Send(size_t size) {
  const Bytes message(size);
  return usrsctp_sendv(socket_, message.data(), size, nullptr, 0, nullptr, 0, SCTP_SENDV_NOINFO, 0) >= 0;
}

void RealPeer::SendWhileItsTimerFires(size_t size) {
  std::jthread timer;
  std::atomic<pid_t> timer_id = 0;
  during_next_packet_ = [&] {
    timer = std::jthread([&] {
      timer_id = gettid();
      PassTime(kTimeout);
    });
    for (int seen = 0; seen < 10; seen = timer_id != 0 && Sleeps(timer_id) ? seen + 1 : 0) usleep(1000);
  };
  HITLESS_ASSERT(Send(size) && timer.joinable());
  timer.join();
}

void RealPeer::SetLongestTimeout(Duration timeout) {
  const sctp_rtoinfo timeouts{.srto_max = static_cast<uint32_t>(timeout / 1ms)};
  HITLESS_ASSERT(usrsctp_setsockopt(socket_, IPPROTO_SCTP, SCTP_RTOINFO, &timeouts, sizeof timeouts) == 0);
}

void RealPeer::SetTimeout(Duration timeout) {
  const auto milliseconds = static_cast<uint32_t>(timeout / 1ms);
  const sctp_rtoinfo timeouts{.srto_initial = milliseconds, .srto_max = milliseconds, .srto_min = milliseconds};
  HITLESS_ASSERT(usrsctp_setsockopt(socket_, IPPROTO_SCTP, SCTP_RTOINFO, &timeouts, sizeof timeouts) == 0);
}

void RealPeer::StopHeartbeats() {
  sctp_paddrparams parameters{.spp_flags = SPP_HB_DISABLE};
  parameters.spp_address.ss_family = AF_CONN;
  HITLESS_ASSERT(usrsctp_setsockopt(socket_, IPPROTO_SCTP, SCTP_PEER_ADDR_PARAMS, &parameters, sizeof parameters) == 0);
}

void RealPeer::Shutdown() { usrsctp_shutdown(socket_, SHUT_WR); }

void RealPeer::Receive(ByteView packet) { usrsctp_conninput(this, packet.data(), packet.size(), 0); }

Duration RealPeer::smoothed_round_trip() const {
  sctp_status status{};
  socklen_t size = sizeof status;
  HITLESS_ASSERT(usrsctp_getsockopt(socket_, IPPROTO_SCTP, SCTP_STATUS, &status, &size) == 0);
  return status.sstat_primary.spinfo_srtt * 1ms;
}

bool RealPeer::has_given_up_its_path() const {
  sctp_status status{};
  socklen_t size = sizeof status;
  HITLESS_ASSERT(usrsctp_getsockopt(socket_, IPPROTO_SCTP, SCTP_STATUS, &status, &size) == 0);
  return status.sstat_primary.spinfo_state == SCTP_INACTIVE;
}

bool RealPeer::is_open() const {
  sctp_status status{};
  socklen_t size = sizeof status;
  return usrsctp_getsockopt(socket_, IPPROTO_SCTP, SCTP_STATUS, &status, &size) == 0 &&
         status.sstat_state != SCTP_CLOSED;
}

}  // namespace hitless::sctp::testing
