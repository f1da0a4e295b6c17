// Puts a log's traffic on one kind of carrier: a batch in every turn, and a few bytes back for what has arrived.
//
//   link-load standby|primary KIND ADDRESS PORT SECONDS MBIT_S
//
// The standby listens on the address, and the primary dials it. A rate of 0 is as much as will go. The primary prints
// how long its commits took, counted from when each batch was due.

#include <fcntl.h>
#include <fmt/core.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/prctl.h>

#include <algorithm>
#include <deque>
#include <random>

#include "host/streams/link_carrier.h"
#include "host/system/clock.h"
#include "host/system/socket.h"

namespace hitless::host {
namespace {

constexpr Duration kTurn = 500us;
constexpr Duration kWarmUp = 1s;

FileDescriptor Connect(int listener, const SocketAddress& standby, const std::string& control) {
  FileDescriptor connection(listener >= 0 ? accept(listener, nullptr, nullptr) : socket(AF_INET, SOCK_STREAM, 0));
  while (listener < 0 && connect(connection.get(), standby.raw(), standby.size()) != 0) usleep(10'000);
  HITLESS_ASSERT(setsockopt(connection.get(), IPPROTO_TCP, TCP_CONGESTION, control.data(), control.size()) == 0);
  constexpr int kRtoMinUs = 45, kDelayedAckMaxUs = 46;
  SetOption(connection.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  SetOption(connection.get(), IPPROTO_TCP, kRtoMinUs, 20'000);
  SetOption(connection.get(), IPPROTO_TCP, kDelayedAckMaxUs, 10'000);
  fcntl(connection.get(), F_SETFL, O_NONBLOCK);
  return connection;
}

std::unique_ptr<Carrier> Open(const std::string& kind, int listener, const SocketAddress& standby) {
  if (kind.starts_with("datagrams")) {
    const auto sharing = kind.ends_with("shared") ? transport::Sharing::kShared : transport::Sharing::kOurs;
    return LinkCarrier::Open(Connect(listener, standby, "cubic"), 1, 0, sharing).value();
  }
  return std::make_unique<SocketCarrier>(Connect(listener, standby, kind));
}

void Wait(Carrier& carrier, Instant until) {
  const Duration left = std::clamp<Duration>(std::min(until, carrier.deadline()) - Now(), 0s, 100ms);
  const timespec timeout = {.tv_nsec = left.count()};
  pollfd readable = {carrier.descriptor(), POLLIN};
  if (!carrier.holds_unread()) ppoll(&readable, 1, &timeout, nullptr);
}

void Drain(Carrier& carrier, auto&& take) {
  static Bytes space(32 * kKiB);
  Carrier::Received received{.drained = false};
  for (const Instant until = Now() + kTurn; !received.drained && Now() < until; take(received.bytes)) {
    received = carrier.Receive(space);
  }
}

size_t Send(Carrier& carrier, void* bytes, size_t size) {
  return carrier.Send({static_cast<const uint8_t*>(bytes), size}).value_or(0);
}

void Follow(Carrier& carrier, Instant end) {
  for (uint64_t arrived = 0, told = 0; Now() < end; Wait(carrier, end)) {
    Drain(carrier, [&](ByteView bytes) { arrived += bytes.size(); });
    if (Send(carrier, &arrived, arrived == told ? 0 : sizeof arrived) > 0) told = arrived;
  }
}

void Lead(Carrier& carrier, Instant end, double bytes_per_turn) {
  Bytes log(2 * kMiB), answers;
  std::mt19937 random(getpid());
  std::deque<std::pair<Instant, uint64_t>> batches;
  std::vector<double> commits;
  uint64_t sealed = 0, written = 0, committed = 0, committed_early = 0;
  const Instant counted_from = Now() + kWarmUp;
  for (Instant due = Now(); Now() < end; Wait(carrier, due)) {
    Drain(carrier, [&](ByteView bytes) { Append(answers, bytes); });
    for (; answers.size() >= sizeof committed; answers.erase(answers.begin(), answers.begin() + sizeof committed)) {
      std::memcpy(&committed, answers.data(), sizeof committed);
    }
    for (; !batches.empty() && batches.front().second <= committed; batches.pop_front()) {
      if (batches.front().first >= counted_from) commits.push_back(Milliseconds(Now() - batches.front().first));
    }
    if (Now() < counted_from) committed_early = committed;
    for (; due <= Now(); due += kTurn) {
      if (bytes_per_turn > 0) batches.emplace_back(due, sealed += 1 + random() % size_t(2 * bytes_per_turn));
    }
    if (bytes_per_turn == 0) sealed = committed + 8 * kMiB;
    written += Send(carrier, log.data(), std::min<size_t>(log.size(), sealed - written));
  }
  for (const auto& [due, through] : batches) commits.push_back(Milliseconds(end - due));  // at least
  std::sort(commits.begin(), commits.end());
  const auto at = [&](double share) { return commits.empty() ? 0 : commits[size_t(share * (commits.size() - 1))]; };
  fmt::print(R"({{"mbit_s": {:.0f}, "p50": {:.1f}, "p99": {:.1f}, "worst": {:.1f}, "cpu_s": {:.2f}}})"
             "\n",
             (committed - committed_early) * 8e-3 / Milliseconds(end - counted_from), at(0.5), at(0.99), at(1),
             double(clock()) / CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace hitless::host

int main(int count, char** arguments) {
  using namespace hitless;
  using namespace hitless::host;
  if (count != 7) return 2;
  prctl(PR_SET_TIMERSLACK, 1000);
  const bool is_standby = arguments[1] == std::string("standby");
  const SocketAddress standby(IpAddress::Parse(arguments[3]).value(), std::stoi(arguments[4]));
  FileDescriptor listener;
  if (is_standby) {
    listener = BindSocket(standby, SOCK_STREAM).value();
    fcntl(listener.get(), F_SETFL, 0);
    listen(listener.get(), SOMAXCONN);
  }
  const std::unique_ptr<Carrier> carrier = Open(arguments[2], listener.get(), standby);
  const Instant end = Now() + kWarmUp + FromSeconds(std::stod(arguments[5]));
  is_standby ? Follow(*carrier, end + 300ms) : Lead(*carrier, end, std::stod(arguments[6]) * 125 * Milliseconds(kTurn));
}
