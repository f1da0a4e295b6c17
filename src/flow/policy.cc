#include "flow/policy.h"

#include <cmath>

#include "flow/link_gauge.h"

namespace hitless::flow {
namespace {

constexpr Duration kSampleEvery = 5ms;
constexpr Duration kSmoothOver = 100ms;

// By the rate of packets. The rated load is 45,000 a second each way.
constexpr double kHeavyRate = 90'000;
constexpr double kRateOfLongestWaits = 2.5 * kHeavyRate;

// By how long it will take to send the packets that wait.
constexpr Duration kLongSendingBacklog = 10ms;
// One slow commit releases a long backlog. To stop for that would leave the senders without work a commit later.
constexpr Duration kBacklogThatPauses = 30ms;
constexpr Duration kLookAtBacklogEvery = 200us;

constexpr Duration kLongestSendDelay = 150ms;

constexpr size_t kGateLimit = 32 * kMiB;

Duration OfMilliseconds(double count) { return std::chrono::duration_cast<Duration>(count * 1ms); }

}  // namespace

void Policy::OnWorkLoad(const WorkLoad& load) {
  const auto messages = static_cast<double>(load.messages - work_.messages);
  messages_ += messages;
  sends_owed_ = std::clamp(sends_owed_ + messages - static_cast<double>(load.sends - work_.sends), 0.0, 2 * messages_);
  work_ = load;
}

void Policy::OnCommitLoad(const CommitLoad& load) {
  commit_ = load;
  HoldBack();
}

void Policy::OnRoleChanged() {
  work_ = {.messages = work_.messages, .sends = work_.sends};
  regulator_ = {};
  sends_owed_ = 0;
  pace_.extra_send_delay = 0s;
  OnCommitLoad({});
}

void Policy::Inherit(Instant now, double packets_per_second) {
  rate_ = std::max(rate_, packets_per_second);
  if (rate_ >= kHeavyRate) burst_at_ = now;
  pace_.offloads_receiving = now - burst_at_ < kSmoothOver;
  Batch();
}

// A flood of packets that are answered at once may keep the backlog up for ever, so the engine still runs now and then.
Instant Policy::BeginTurn(Instant now) {
  constexpr Duration kLongestEnginePause = 20ms;
  longest_turn_ = std::max(longest_turn_, now - std::exchange(turned_at_, now));
  if (pace_.reads_input) read_at_ = now;
  unread_for_ = std::max(host_.packets_wait, now - read_at_);  // The host may learn that only when it reads.
  least_wait_ = std::min(least_wait_, PeersWait());
  if (now - sampled_at_ >= kSampleEvery) Sample(now);
  if (is_late()) late_at_ = now;
  pace_.uses_threads = !is_starved();
  pace_.offloads_receiving = now - burst_at_ < kSmoothOver;
  const Duration backlog = SendingBacklog();
  const bool engine_is_owed = now - engine_ran_at_ > kLongestEnginePause && backlog < 16 * kLongSendingBacklog;
  pauses_engine_ = backlog >= kBacklogThatPauses && !engine_is_owed;
  if (!pauses_engine_) engine_ran_at_ = now;
  HoldBack();
  return backlog >= kLongSendingBacklog ? now + kLookAtBacklogEvery : kNever;
}

// What starved this node may follow the role, as a local application does. The role would then go back and forth.
Processor Policy::ProcessorAt(Instant now) const {
  constexpr Duration kBeforeTakingRoleBack = 10min;
  const bool declines = host_.processor == Processor::kFree && now < handed_over_at_ + kBeforeTakingRoleBack;
  return declines ? Processor::kBusy : host_.processor;
}

std::optional<Bottleneck> Policy::bottleneck() const {
  using enum Bottleneck;
  if (!allowance().limits() && pace_.requests != Pace::Requests::kOneReadNowAndThen) return std::nullopt;
  if (DisksFill() >= 0.5 || commit_.wal_is_out_of_room || commit_.sends_fill_wal) return kDisks;
  return commit_.link_fill >= 0.5 && !is_late() ? kLink : kProcessor;
}

// What the peers' windows must answer for. A link's backlog is among it, unless requests have clearly made that.
Duration Policy::PeersWait() const {
  const double excess = RequestsOverShare() < 1.15 ? std::max(LinksFill() - 0.5, 0.0) : 0;
  return OfMilliseconds(excess * Milliseconds(LinkGauge::kShortestPeriod)) +
         std::max({AnswersWait(), work_.queued_wait, work_.deliveries_wait});
}

Duration Policy::SendingBacklog() const {
  constexpr double kLeastSendingRate = 100'000;  // that any machine reaches
  return OfMilliseconds(1000 * host_.unsent_packets / std::max(sending_rate_, kLeastSendingRate));
}

// Without the part that this node's own rounds make. A batch grows in one, leaves in the next, and its acknowledgement
// waits for a third.
double Policy::LinksFill() const {
  constexpr double kRoundsOfCommit = 3, kMostExcused = 0.3;
  const double own = kRoundsOfCommit * round_ms_ / Milliseconds(LinkGauge::kShortestPeriod);
  return commit_.link_fill - (pace_.heavy ? std::min(own, kMostExcused) : 0);
}

// One at the limit. It takes both time and bytes, so that one slow sync under a light load holds nobody back.
double Policy::DisksFill() const {
  return std::min(Milliseconds(commit_.wal_wait) / 160, static_cast<double>(commit_.wal_bytes) / (8 * kMiB));
}

// One if they have had just their share, which is in proportion to the peers' bytes.
//
// They always keep a little, since the commits that finish work are among them. Once their sends are a tenth of a
// second behind the peers' messages, they get one for each, which mostly leaves in the packet of that message's SACK.
// Their own wait would not do, since most of it is out of sight in the application. A link is paid by the byte, so
// there only work that was taken on counts as waiting. The peers' timers come before all of that: a timeout costs a
// repeat and its SACK, and takes a busy peer's congestion window.
double Policy::RequestsOverShare() const {
  constexpr double kLeast = 1.0 / 6, kModest = 0.5, kMost = 2;
  constexpr Duration kLongWaitForLink = 300ms, kPeersMayTimeOut = 50ms, kPeersAreAtRisk = 400ms;
  constexpr double kFarBehind = 2;  // Only a mate that is catching up gets so far, and it must then gain on the log.
  double share = kLeast;
  if (LinksFill() >= 0.5) {
    if (work_.applications_wait >= kLongWaitForLink && commit_.link_fill < kFarBehind) share = kMost;
  } else if (sends_owed_ >= messages_ && AnswersWait() < kPeersAreAtRisk) {
    share = AnswersWait() < kPeersMayTimeOut ? kMost : kModest;
  }
  return request_bytes_ / (share * packet_bytes_ + 1);
}

void Policy::Sample(Instant now) {
  const Duration passed = std::min<Duration>(now - std::exchange(sampled_at_, now), 1s);
  const HostLoad then = std::exchange(sampled_, host_);
  const auto rate = [&](double count, double before) {
    return std::max(count - before, 0.0) * 1000 / Milliseconds(passed);
  };
  const double received = rate(host_.packets_received, then.packets_received);
  const double left = rate(host_.packets_sent + then.unsent_packets, then.packets_sent + host_.unsent_packets);
  const double kept = Kept(passed, kSmoothOver);
  for (double* sum : {&request_bytes_, &packet_bytes_, &messages_}) *sum *= kept;
  sends_owed_ *= Kept(passed, 10 * kSmoothOver);
  if (received >= kHeavyRate) burst_at_ = now;
  rate_ = std::lerp(std::max(received, rate(host_.packets_sent, then.packets_sent)), rate_, kept);
  sending_rate_ = std::lerp(left, sending_rate_, kept);
  round_ms_ = std::lerp(Milliseconds(std::min(std::exchange(longest_turn_, 0s), passed)), round_ms_, kept);

  // A queue that empties now and then is a burst's.
  const Duration wait = std::exchange(least_wait_, Duration::max());
  regulator_.Step(passed, wait, std::exchange(unsampled_bytes_, 0));
  // Lingering spares only the cores, but under an allowance it also slows the peers that no window can.
  const Duration peers_wait = allowance().limits() ? wait : std::min(wait, AnswersWait());
  AdjustDelay(passed, std::max(peers_wait, host_.requests_wait));
  Batch();
}

// The delay grows for as long as input waits, and so finds the least that lets the node keep up. It changes no faster
// than time passes, or all that it has held would leave in one burst.
void Policy::AdjustDelay(Duration passed, Duration wait) {
  constexpr Duration kTargetWait = 7ms;
  const double slope = std::min(Milliseconds(wait) / Milliseconds(kTargetWait) - 1, 1.0);
  const Duration step = std::min<Duration>(OfMilliseconds(slope * Milliseconds(passed)), 2 * kSampleEvery);
  pace_.extra_send_delay = std::clamp<Duration>(pace_.extra_send_delay + step, 0s, kLongestSendDelay);
}

Duration Policy::GrowWithRate(double from_rate, Duration longest) const {
  const double share = std::clamp((rate_ - from_rate) / (kRateOfLongestWaits - from_rate), 0.0, 1.0);
  return std::chrono::duration_cast<Duration>(share * longest);
}

// Makes the work cheaper: messages share packets, and packets share system calls.
void Policy::Batch() {
  // Each round of input wakes the mate, an application and a packet thread, which costs as much as ten messages do.
  // The end of a wait for more costs a wake-up too, so it pays only if more is likely to come.
  constexpr double kRateWorthGathering = 4000;
  pace_.heavy = rate_ >= (pace_.heavy ? 0.8 : 1) * kHeavyRate;
  pace_.gather = rate_ < kRateWorthGathering ? 0s : OfMilliseconds(std::clamp(rate_ / 32'000, 0.25, 1.5));
  pace_.gather += GrowWithRate(kHeavyRate, 1ms);
  // A peer measures the round trip by our SACKs, and after a failure it resends only what is older than that. Under
  // heavy load every peer has company for its packets anyway.
  pace_.wait_for_company = pace_.heavy ? 0ms : 4ms;

  // The further behind the node falls, the faster it gets. With a commit, the wait must stay under a timeout of 100 ms.
  constexpr Duration kUsualLinger = 3500us, kLongestLinger = 45ms;
  const double commit_ms =
      std::max(commit_.link_fill * Milliseconds(LinkGauge::kShortestPeriod), Milliseconds(commit_.wal_wait));
  const Duration needed =
      std::min({pace_.extra_send_delay, OfMilliseconds(std::max(60 - commit_ms, 25.0)), kLongestLinger});
  // The last resort is that urgent SACKs wait too. That slows the peers which have only one chunk in flight.
  const Duration last_resort = std::min(pace_.extra_send_delay - (kLongestSendDelay - kLongestLinger),
                                        OfMilliseconds(1.5 * (regulator_.usual_wait_ms() - 10)));
  pace_.linger = std::max(std::min(needed, last_resort), GrowWithRate(kHeavyRate, kUsualLinger));
  regulator_.SetLinger(std::max(needed, pace_.linger));
  // A SACK's wait delays no message, and saves packets. But a peer's timeout follows our slowest SACKs, and that is how
  // long a message waits which it sent to a dead machine (journal/where-the-time-goes.md).
  constexpr Duration kLongestExtraSackDelay = 15ms;
  const Duration affordable = GrowWithRate(2 * kHeavyRate, kLongestExtraSackDelay) - AnswersWait();
  pace_.extra_sack_delay = std::max<Duration>({affordable, needed - kUsualLinger, 0s});
}

void Policy::HoldBack() {
  using enum Pace::Requests;
  constexpr Duration kRequestsYieldAt = 8ms;
  // Whole reads would give each connection 13 Mbit/s, which is most of a thin link.
  constexpr size_t kRation = 2 * kKiB;
  const bool had_share = RequestsOverShare() >= 1;
  const bool is_rationed = (had_share && LinksFill() >= 0.5) || commit_.wal_is_out_of_room || commit_.sends_fill_wal;
  const Duration against_requests = had_share ? AnswersWait() : 0s;
  const bool log_is_full = DisksFill() >= 1 || commit_.gate_bytes >= kGateLimit || commit_.wal_is_out_of_room;
  pace_.requests = is_rationed || log_is_full || against_requests >= 2 * kRequestsYieldAt ? kOneReadNowAndThen
                   : against_requests >= kRequestsYieldAt                                 ? kOneReadInTurn
                                                                                          : kAll;
  pace_.request_ration = is_rationed ? kRation : SIZE_MAX;

  // Handshakes are answered at once, and would have all of the sending.
  const Duration backlog = SendingBacklog();
  pace_.congested = backlog >= kLongSendingBacklog || commit_.link_fill >= 0.5 || DisksFill() >= 1.0 / 8;
  pace_.defers_inits =
      backlog >= kLongSendingBacklog / 2 || pace_.congested || std::max(AnswersWait(), work_.deliveries_wait) >= kLate;
  pace_.rations_handshakes = backlog >= 2 * kLongSendingBacklog;
  // With the gate shut for this long, timers would only add retransmissions of what has not left.
  pace_.runs_engine = !saving_ && !pauses_engine_ && commit_.gate_bytes < 2 * kGateLimit;
  pace_.processes_packets = !saving_ && !log_is_full && !(commit_.packets_yield && commit_.link_fill >= 1);
  // What has been made is sent before more is read. The queue is then in the kernel, where it holds up no answer.
  pace_.reads_input = !saving_ && backlog < (host_.threads_wait >= kBacklogThatPauses / 2 ? 1 : 3) * kBacklogThatPauses;
  // The link is always read, and peers that have timed out write to the standby. Their repeats alone can keep up the
  // backlog, and nothing else would ever be read (journal/repeats-in-an-overload.md).
  constexpr Duration kPeersTimeOut = 100ms;
  pace_.takes_relays = saving_ || pace_.reads_input || unread_for_ < kPeersTimeOut;
}

}  // namespace hitless::flow
