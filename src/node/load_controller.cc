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
// Most messages of a crowd of associations need a packet each, and a packet costs more than all else that they do. So
// sends that would wait anyway wait in the engine, where they can join a SACK. No timer runs for them meanwhile.
constexpr Duration kSendsLingerIfInputWaits = 15ms;
constexpr int kSendLingerPerWait = 4;
constexpr Duration kLongestSendLinger = 120ms;
constexpr int kTimePerShorterSendLinger = 16;  // What it holds is added to the load as it shrinks.
// What has piled up in a takeover is no sign of overload, and has waited long enough. So lingering returns gradually.
constexpr int kTakeoverPerLinger = 16;

// By the packets that wait to be sent. Handshakes are answered at once, and would have all of the sending.
// The first three hold up to the heavy rate; see Scale.
constexpr size_t kDeferInitsAt = 512;
constexpr size_t kPauseEngineAt = 1024;
constexpr size_t kRationHandshakesAt = 2048;
// What has been made is sent before more is read. The queue is then in the kernel, where it holds up no answer.
constexpr Duration kPauseInputIfSendingWaits = 5ms;
// Only a flood of packets that are answered at once gets this far.
constexpr size_t kPauseInputAt = 8192;
// A flood may keep the backlog up for ever, and live associations must get their share even then.
constexpr Duration kLongestEnginePause = 20ms;
constexpr size_t kStopEngineAt = 2 * kPauseInputAt;
constexpr Duration kLookAtBacklogEvery = 200us;

// By what waits to be committed.
constexpr size_t kWalLimit = 8 * kMiB;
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
  const bool sending_is_behind = host_.unsent_packets >= Scale() * kPauseEngineAt;
  engine_is_owed_a_turn_ = now - engine_ran_at_ > kLongestEnginePause && host_.unsent_packets < kStopEngineAt;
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
  return commit_.wal_bytes >= kWalLimit / 2 ? kDisks : commit_.link_half_full && !is_late() ? kLink : kProcessor;
}

void LoadController::MeasureRate(Instant now) {
  if (now - sampled_at_ < kSampleEvery) return;
  AdjustSendLinger(now - sampled_at_);
  const double passed_ms = Milliseconds(now - std::exchange(sampled_at_, now));
  const double received = host_.packets_received - std::exchange(received_by_then_, host_.packets_received);
  const double sent = host_.packets_sent - std::exchange(sent_by_then_, host_.packets_sent);
  const double kept = Milliseconds(kSmoothOver) / (passed_ms + Milliseconds(kSmoothOver));
  for (double* sum : {&request_bytes_, &packet_bytes_, &sends_, &messages_}) *sum *= kept;
  if (1000 * received / passed_ms >= kHeavyRate) burst_at_ = now;
  rate_ += (1000 * std::max(received, sent) / passed_ms - rate_) * passed_ms / (passed_ms + Milliseconds(kSmoothOver));
}

// Below the heavy rate, packets are not what the input waits for.
void LoadController::AdjustSendLinger(Duration passed) {
  const Duration excess = pace_.heavy ? std::max(input_wait(), AnswersWait()) - kSendsLingerIfInputWaits : 0s;
  const Duration wanted = std::clamp<Duration>(kSendLingerPerWait * excess, 0s, kLongestSendLinger);
  pace_.send_linger = std::max(wanted, pace_.send_linger - passed / kTimePerShorterSendLinger);
}

// A turn makes more packets at a higher rate, and they are sent in the same time.
double LoadController::Scale() const { return std::clamp(rate_ / kHeavyRate, 1.0, 3.0); }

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
  // A backlog that the throttle bears is shared by both directions.
  const int patience = pace_.heavy && !throttles_ ? 3 : 1;
  const Duration against_requests = HaveRequestsHadTheirShare() ? AnswersWait() / patience : 0s;
  const bool log_is_full = commit_.wal_bytes >= kWalLimit || commit_.gate_bytes >= kGateLimit;
  pace_.requests = commit_.link_holds_requests || log_is_full || against_requests >= kRequestsStopIfAnswersWait
                       ? kOneReadNowAndThen
                   : against_requests >= kRequestsYieldIfAnswersWait ? kOneReadInTurn
                                                                     : kAll;

  pace_.request_ration = commit_.link_holds_requests ? kRationOnFullLink : SIZE_MAX;
  pace_.processes_packets = !commit_.link_full && !log_is_full;
  DecideByUnsentPackets();
  if (saving_) pace_.runs_engine = pace_.processes_packets = pace_.reads_input = false;
}

void LoadController::DecideByUnsentPackets() {
  const double unsent = static_cast<double>(host_.unsent_packets) / Scale();
  const bool pauses_engine = unsent >= kPauseEngineAt && !engine_is_owed_a_turn_;
  pace_.congested = pauses_engine || commit_.link_half_full || commit_.wal_bytes >= kWalLimit / 8;
  pace_.defers_inits = unsent >= kDeferInitsAt || pace_.congested || work_wait() >= kLate;
  pace_.rations_handshakes = unsent >= kRationHandshakesAt;
  // With the gate shut for this long, timers would only add retransmissions of what has not left.
  pace_.runs_engine = !pauses_engine && commit_.gate_bytes < 2 * kGateLimit;
  // At high rates the engine pauses well before the input does, since what waits in the engine comes to share packets.
  const bool sends_first = host_.threads_wait >= kPauseInputIfSendingWaits && unsent >= Scale() * kPauseEngineAt;
  pace_.reads_input = !sends_first && host_.unsent_packets < kPauseInputAt;
}

}  // namespace hitless::node
