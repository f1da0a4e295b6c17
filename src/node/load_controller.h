#pragma once

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/time.h"
#include "pair/processor.h"

namespace hitless::node {

// What the host measures.
struct HostLoad {
  uint64_t packets_received = 0;  // so far
  uint64_t packets_sent = 0;
  size_t unsent_packets = 0;
  Duration packets_wait{};   // for the loop
  Duration requests_wait{};  // for the loop
  Duration link_wait{};      // of the mate's bytes for the loop, or of the link for its I/O thread
  Duration threads_wait{};   // for an I/O thread, to be read or to be sent
  pair::Processor processor = pair::Processor::kBusy;
  size_t wasted_memory = 0;  // by fragmentation
};

// What waits to be committed, on a primary.
struct CommitLoad {
  // As replication::BackPressure says of the link.
  bool link_half_full = false;
  bool link_holds_requests = false;
  bool link_full = false;
  size_t wal_bytes = 0;  // that no disk has
  Duration wal_wait{};   // of the oldest of them
  size_t gate_bytes = 0;

  friend bool operator==(const CommitLoad&, const CommitLoad&) = default;
};

enum class Bottleneck { kProcessor, kLink, kDisks };

// How much of a turn's time each source of input may take, in percent. Every source is served at least once.
struct TurnShares {
  // The lion's share. An application that is not read waits, but a packet that is not read is lost and resent.
  static constexpr int kPackets = 60;
  static constexpr int kLink = 60;  // It carries the packets that the standby relays.
  static constexpr int kRequests = 35;
  // These two are only read. FairQueue decides when they are answered.
  static constexpr int kInits = 40;
  static constexpr int kCookies = 40;
};

// What the node and its host do about the load, in the order in which they come to do it as the load grows.
struct Pace {
  enum class Requests { kAll, kOneReadInTurn, kOneReadNowAndThen };
  // An application that is held back must still show that it lives, and free the deliveries that it has consumed.
  static constexpr Duration kNowAndThen = 20ms;
  // Handshakes that are rationed get one read this often.
  static constexpr Duration kRationEvery = 4ms;

  Duration wait_for_company{};  // A packet in no hurry waits so long for another to the same peer.
  Duration gather{};            // The host takes packets and requests at most this often.
  bool uses_threads = true;     // Otherwise the loop does their work, since it alone can claim a core that others fill.
  bool offloads_receiving = false;  // Other threads read the peers' packets.
  bool heavy = false;               // The host batches what it can, though a light load would gain nothing by it.
  Duration linger{};                // An association's output waits so long, to share packets.
  Duration extra_sack_delay{};      // A routine SACK waits so much longer than usual.
  Requests requests = Requests::kAll;
  size_t request_ration = SIZE_MAX;  // The most bytes in one of those reads now and then.
  bool congested = false;            // A peer that causes more than its share of work is held to it.
  bool defers_inits = false;         // They wait in the node, but for a few.
  bool runs_engine = true;           // Otherwise it makes no packets but those that answer others at once.
  bool rations_handshakes = false;
  bool processes_packets = true;  // Otherwise those that have been read wait in the node.
  bool reads_input = true;        // Otherwise packets and requests wait in the kernel.
};

// Decides who waits when there is too much to do; see journal/load-controller.md. The host and the primary only
// measure, and carry out the Pace.
//
// First, work is made cheaper: messages share packets, and packets share system calls. Then applications wait, as they
// share a wait evenly and have no timers. Peers wait last, because whatever they wait is added to their round trip.
class LoadController {
 public:
  // It holds until the next call.
  void OnHostLoad(const HostLoad& load) { host_ = load; }
  void OnCommitLoad(const CommitLoad& load) {
    if (load == commit_) return;
    commit_ = load;
    Decide();
  }
  void OnDeliveriesWait(Duration wait) { deliveries_wait_ = wait; }
  void OnApplicationsWait(Duration wait) { applications_wait_ = wait; }
  void OnEngineWait(Duration wait) { engine_wait_ = wait; }
  void OnRequestsRead(size_t bytes) { request_bytes_ += bytes; }
  void OnPacketProcessed(size_t bytes) { packet_bytes_ += bytes; }
  // So far.
  void OnMessages(uint64_t received, uint64_t sends) {
    messages_ += static_cast<double>(received - std::exchange(messages_so_far_, received));
    sends_ += static_cast<double>(sends - std::exchange(sends_so_far_, sends));
  }
  // A primary that is saving its state before it stops takes nothing more, from the next turn on.
  void OnSaving(bool saving) { saving_ = saving; }
  void OnTakeover(Instant now) { took_over_at_ = now; }
  // Returns when to be called again. Nothing tells the node when the host has caught up with its sending.
  Instant BeginTurn(Instant now);

  // A primary that is starved hands over to a mate that is not.
  bool ShouldHandOverTo(pair::Processor mate) const { return is_starved() && mate == pair::Processor::kFree; }
  // Returns whether that is news.
  bool OnHandingOver(Instant now) { return now - std::exchange(handed_over_at_, now) > 10s; }
  // As the mate is to know it.
  pair::Processor ProcessorAt(Instant now) const;
  bool is_starved() const { return host_.processor == pair::Processor::kStarved; }

  const Pace& pace() const { return pace_; }
  Duration applications_wait() const { return applications_wait_; }
  // If peers or applications are being held back, this is the reason.
  Bottleneck bottleneck() const;
  const HostLoad& host() const { return host_; }
  // How long packets have been waiting inside this machine, to be read or to be sent. An answer that has not come may
  // be among them, so while the node is late, silence and delay are no evidence against its mate, its port or a peer.
  Duration lateness() const { return std::max(packets_wait(), host_.threads_wait); }
  bool is_late() const { return lateness() >= kLate; }
  // Whether it has been late in any turn from `then` on, as since a probe was sent.
  bool WasLateSince(Instant then) const { return late_at_ >= then; }
  // The part of it that may keep the mate's acknowledgements from being read.
  Duration link_lateness() const { return host_.link_wait >= kLate ? host_.link_wait : 0s; }
  // The link carries the packets that the standby relays.
  Duration packets_wait() const { return std::max(host_.packets_wait, host_.link_wait); }
  Duration input_wait() const { return std::max(packets_wait(), host_.requests_wait); }
  // What the peers' windows must answer for: packets that wait, and messages that were taken and are not finished.
  Duration work_wait() const { return std::max(AnswersWait(), deliveries_wait_); }

 private:
  static constexpr Duration kLate = 10ms;

  // What this node adds to a peer's round trip by being behind: on the way in, in the engine, and on the way out.
  Duration AnswersWait() const { return packets_wait() + engine_wait_ + host_.threads_wait; }
  Duration SendingBacklog() const;
  bool DisksLag(int eighths) const;
  void MeasureRate(Instant now);
  Duration GrowWithRate(double from_rate, Duration longest) const;
  bool HaveRequestsHadTheirShare() const;
  void Decide();

  HostLoad host_;
  CommitLoad commit_;
  Duration deliveries_wait_{};
  Duration engine_wait_{};
  double request_bytes_ = 0;  // these four lately
  double packet_bytes_ = 0;
  double sends_ = 0;
  double messages_ = 0;  // from the peers
  uint64_t sends_so_far_ = 0;
  uint64_t messages_so_far_ = 0;
  Duration applications_wait_{};
  bool saving_ = false;
  Pace pace_;

  Instant sampled_at_ = kLongAgo;
  uint64_t received_by_then_ = 0;
  uint64_t sent_by_then_ = 0;
  double rate_ = 0;          // packets a second in the busier direction, smoothed
  double sending_rate_ = 0;  // of those that have left
  uint64_t left_by_then_ = 0;
  Instant burst_at_ = kLongAgo;
  Instant handed_over_at_ = kLongAgo;
  Instant late_at_ = kLongAgo;
  Instant took_over_at_ = kLongAgo;
  Duration linger_limit_{};
  Instant engine_ran_at_ = kLongAgo;
  bool engine_is_owed_a_turn_ = false;
};

}  // namespace hitless::node
