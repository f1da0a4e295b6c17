#include "node/load_controller.h"

#include <algorithm>
#include <utility>

namespace hitless::node {
namespace {

// By the rate of packets. The rated load is 45,000 a second each way.
constexpr Duration kSampleEvery = 5ms;
constexpr Duration kSmoothOver = 100ms;
constexpr double kHeavyRate = 90'000;
constexpr double kVeryHeavyRate = 2 * kHeavyRate;
constexpr double kRateOfLongestWaits = 2.5 * kHeavyRate;
// Each round of input wakes the mate, an application and a packet thread, which costs as much as ten messages do.
// The end of a wait for more costs a wake-up too, so it pays only if more is likely to come.
constexpr double kRateWorthGathering = 4000;
constexpr Duration kLightGather = 250us;
constexpr Duration kHeavyGather = 500us;
constexpr Duration kLingerAtHighRates = 3500us;
constexpr Duration kExtraSackDelayAtHighRates = 15ms;
// A peer measures the round trip by our SACKs, and after a failure it resends only what is older than that. Under heavy
// load every peer has company for its packets anyway.
constexpr Duration kWaitForCompany = 4ms;

// By how long input waits. The further behind the loop falls, the faster it gets. The limit stays well under any peer's
// timeout. Past that timeout the busiest peers lose their congestion windows, and then bear the whole overload.
constexpr Duration kLingerIfInputWaits = 8ms;
// Requests yield before the windows narrow, but keep a share, since the commits that finish work are among them. It
// shrinks only when even the narrowest windows leave the peers' timers too little.
constexpr Duration kRequestsYieldIfAnswersWait = 8ms;
constexpr Duration kRequestsStopIfAnswersWait = 15ms;
constexpr Duration kShareShrinksIfAnswersWait = 60ms;
constexpr double kRequestBytesPerPacketByte = 0.5;
constexpr double kShrunkRequestBytesPerPacketByte = 0.2;
constexpr double kMostRequestBytesPerPacketByte = 2;
constexpr double kSendsPerMessage = 1;
constexpr Duration kPeersAreAtRiskIfAnswersWait = 400ms;
constexpr Duration kLongestLinger = 25ms;
// What has piled up in a takeover is no sign of overload, and has waited long enough. So lingering returns gradually.
constexpr int kTakeoverPerLinger = 16;

// By how long it will take to send the packets that wait. Handshakes are answered at once, and would have all of the
// sending.
constexpr double kLeastSendingRate = 100'000;  // that any machine reaches
constexpr Duration kDeferInitsAt = 5ms;
constexpr Duration kPauseEngineAt = 10ms;
constexpr Duration kRationHandshakesAt = 20ms;
// What has been made is sent before more is read. The queue is then in the kernel, where it holds up no answer.
constexpr Duration kPauseInputIfSendingWaits = 5ms;
// Only a flood of packets that are answered at once gets this far.
constexpr Duration kPauseInputAt = 80ms;
// A flood may keep the backlog up for ever, and live associations must get their share even then.
constexpr Duration kLongestEnginePause = 20ms;
constexpr Duration kStopEngineAt = 2 * kPauseInputAt;
constexpr Duration kLookAtBacklogEvery = 200us;

// By what waits to be committed.
constexpr Duration kWalLimit = 160ms;
constexpr size_t kLeastWalLimit = 8 * kMiB;  // One slow sync under a light load holds nobody back.
constexpr size_t kGateLimit = 32 * kMiB;
// Whole reads would give each connection 13 Mbit/s, which is most of a thin link.
constexpr size_t kRationOnFullLink = 2 * kKiB;

}  // namespace

Instant LoadController::BeginTurn(Instant now) {
  MeasureRate(now);
  if (is_late()) late_at_ = now;
  linger_limit_ = (now - took_over_at_) / kTakeoverPerLinger;
  pace_.uses_threads = !is_starved();
  pace_.offloads_receiving = now - burst_at_ < kSmoothOver;
  const bool sending_is_behind = SendingBacklog() >= kPauseEngineAt;
  engine_is_owed_a_turn_ = now - engine_ran_at_ > kLongestEnginePause && SendingBacklog() < kStopEngineAt;
  if (!sending_is_behind || engine_is_owed_a_turn_) engine_ran_at_ = now;
  Decide();
  return sending_is_behind ? now + kLookAtBacklogEvery : kNever;
}

// What starved this node may follow the role, as a local application does. The role would then go back and forth.
pair::Processor LoadController::ProcessorAt(Instant now) const {
  constexpr Duration kBeforeTakingRoleBack = 10min;
  const bool declines = host_.processor == pair::Processor::kFree && now < handed_over_at_ + kBeforeTakingRoleBack;
  return declines ? pair::Processor::kBusy : host_.processor;
}

Bottleneck LoadController::bottleneck() const {
  using enum Bottleneck;
  return DisksLag(4) ? kDisks : commit_.link_half_full && !is_late() ? kLink : kProcessor;
}

Duration LoadController::SendingBacklog() const {
  return std::chrono::duration_cast<Duration>(1s * (host_.unsent_packets / std::max(sending_rate_, kLeastSendingRate)));
}

bool LoadController::DisksLag(int eighths) const {
  return commit_.wal_wait >= kWalLimit * eighths / 8 && commit_.wal_bytes >= kLeastWalLimit * eighths / 8;
}

void LoadController::MeasureRate(Instant now) {
  if (now - sampled_at_ < kSampleEvery) return;
  const double passed_ms = Milliseconds(now - std::exchange(sampled_at_, now));
  const double received = host_.packets_received - std::exchange(received_by_then_, host_.packets_received);
  const double sent = host_.packets_sent - std::exchange(sent_by_then_, host_.packets_sent);
  const uint64_t left_so_far = host_.packets_sent - std::min<uint64_t>(host_.packets_sent, host_.unsent_packets);
  const double left = left_so_far - std::min(left_so_far, std::exchange(left_by_then_, left_so_far));
  const double kept = Milliseconds(kSmoothOver) / (passed_ms + Milliseconds(kSmoothOver));
  for (double* sum : {&request_bytes_, &packet_bytes_, &sends_, &messages_}) *sum *= kept;
  if (1000 * received / passed_ms >= kHeavyRate) burst_at_ = now;
  sending_rate_ = kept * sending_rate_ + (1 - kept) * 1000 * left / passed_ms;
  rate_ += (1000 * std::max(received, sent) / passed_ms - rate_) * passed_ms / (passed_ms + Milliseconds(kSmoothOver));
}

Duration LoadController::GrowWithRate(double from_rate, Duration longest) const {
  const double share = std::clamp((rate_ - from_rate) / (kRateOfLongestWaits - from_rate), 0.0, 1.0);
  return std::chrono::duration_cast<Duration>(share * longest);
}

// Commits alone can use up the share of bytes. So there is also a send for each message that has come in, which mostly
// leaves in the packet of that message's SACK.
bool LoadController::HaveRequestsHadTheirShare() const {
  const bool are_owed_sends = sends_ < kSendsPerMessage * messages_ && AnswersWait() < kPeersAreAtRiskIfAnswersWait;
  const double share = are_owed_sends                               ? kMostRequestBytesPerPacketByte
                       : AnswersWait() < kShareShrinksIfAnswersWait ? kRequestBytesPerPacketByte
                                                                    : kShrunkRequestBytesPerPacketByte;
  return request_bytes_ >= share * packet_bytes_;
}

void LoadController::Decide() {
  pace_.heavy = rate_ >= (pace_.heavy ? 0.8 : 1) * kHeavyRate;
  pace_.gather = pace_.heavy ? kHeavyGather : rate_ >= kRateWorthGathering ? kLightGather : 0us;
  pace_.wait_for_company = pace_.heavy ? 0ms : kWaitForCompany;
  pace_.linger = input_wait() >= kLingerIfInputWaits ? std::min(input_wait(), kLongestLinger)
                                                     : GrowWithRate(kHeavyRate, kLingerAtHighRates);
  pace_.linger = std::min(pace_.linger, linger_limit_);
  // A SACK lingers too, and the peer waits for the sum.
  pace_.extra_sack_delay =
      std::min(GrowWithRate(kVeryHeavyRate, kExtraSackDelayAtHighRates), kLongestLinger - pace_.linger);

  using enum Pace::Requests;
  const Duration against_requests = HaveRequestsHadTheirShare() ? AnswersWait() : 0s;
  const bool log_is_full = DisksLag(8) || commit_.gate_bytes >= kGateLimit;
  pace_.requests = commit_.link_holds_requests || log_is_full || against_requests >= kRequestsStopIfAnswersWait
                       ? kOneReadNowAndThen
                   : against_requests >= kRequestsYieldIfAnswersWait ? kOneReadInTurn
                                                                     : kAll;

  pace_.request_ration = commit_.link_holds_requests ? kRationOnFullLink : SIZE_MAX;

  const bool pauses_engine = SendingBacklog() >= kPauseEngineAt && !engine_is_owed_a_turn_;
  pace_.congested = pauses_engine || commit_.link_half_full || DisksLag(1);
  pace_.defers_inits = SendingBacklog() >= kDeferInitsAt || pace_.congested || work_wait() >= kLate;
  pace_.rations_handshakes = SendingBacklog() >= kRationHandshakesAt;
  // With the gate shut for this long, timers would only add retransmissions of what has not left.
  pace_.runs_engine = !pauses_engine && commit_.gate_bytes < 2 * kGateLimit;
  pace_.processes_packets = !commit_.link_full && !log_is_full;
  pace_.reads_input =
      SendingBacklog() < (host_.threads_wait >= kPauseInputIfSendingWaits ? kPauseEngineAt : kPauseInputAt);
  if (saving_) pace_.runs_engine = pace_.processes_packets = pace_.reads_input = false;
}

}  // namespace hitless::node
