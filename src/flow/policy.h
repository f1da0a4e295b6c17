#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "flow/pace.h"
#include "flow/regulator.h"
#include "flow/samples.h"

namespace hitless::flow {

enum class Bottleneck { kProcessor, kLink, kDisks };

// Decides who waits when there is too much to do; see journal/one-policy.md. The host and the node only measure, and
// carry out the Pace and the Allowance. Whether the cores, the link or the disks are the limit, the steps are the same.
//
//  1. Sends wait for a SACK to leave with, and routine SACKs for each other. A packet costs as much as three messages,
//     so that adds capacity.
//  2. Applications wait. They have no timers, and share a wait evenly. Whatever a peer waits is added to its round
//     trip, and a busy peer that times out twice needs seconds to regain its congestion window.
//  3. Once applications are 100 ms behind, they get a send for each message, and the peers get an allowance.
class Policy {
 public:
  // Each holds until the next call.
  void OnHostLoad(const HostLoad& load) { host_ = load; }
  void OnWorkLoad(const WorkLoad& load);
  void OnCommitLoad(const CommitLoad& load);
  void OnRequestsRead(size_t bytes) { request_bytes_ += bytes; }
  void OnPacketProcessed(size_t bytes) {
    packet_bytes_ += bytes;
    unsampled_bytes_ += bytes;
  }
  // A primary that is saving its state before it stops takes nothing more, from the next turn on.
  void OnSaving(bool saving) { saving_ = saving; }
  void OnRoleChanged();
  // A successor begins at its predecessor's pace, and not at that of the standby which it was.
  void Inherit(Instant now, double packets_per_second);
  // Returns when to be called again. Nothing tells the node when the host has caught up with its sending.
  Instant BeginTurn(Instant now);

  const Pace& pace() const { return pace_; }
  const Allowance& allowance() const { return regulator_.allowance(); }
  // What holds back the peers or the applications, if anything does.
  std::optional<Bottleneck> bottleneck() const;

  // A primary that is starved hands over to a mate that is not.
  bool ShouldHandOverTo(Processor mate) const { return is_starved() && mate == Processor::kFree; }
  // Returns whether that is news.
  bool OnHandingOver(Instant now) { return now - std::exchange(handed_over_at_, now) > 10s; }
  // As the mate is to know it.
  Processor ProcessorAt(Instant now) const;
  bool is_starved() const { return host_.processor == Processor::kStarved; }

  const HostLoad& host() const { return host_; }
  // Packets have been waiting inside this machine, to be read or to be sent. An answer that has not come may be among
  // them, so while the node is late, silence and delay are no evidence against its mate, its port or a peer.
  bool is_late() const { return std::max(packets_wait(), host_.threads_wait) >= kLate; }
  // Whether it has been late in any turn from `then` on, as since a probe was sent.
  bool WasLateSince(Instant then) const { return late_at_ >= then; }
  // The part of that which may keep the mate's acknowledgements from being read.
  Duration link_lateness() const { return host_.link_wait >= kLate ? host_.link_wait : 0s; }
  // The link carries the packets that the standby relays.
  Duration packets_wait() const { return std::max(host_.packets_wait, host_.link_wait); }
  Duration input_wait() const { return std::max(packets_wait(), host_.requests_wait); }

 private:
  static constexpr Duration kLate = 10ms;

  // What this node adds to a peer's round trip by being behind: on the way in, in the engine, and on the way out.
  Duration AnswersWait() const { return packets_wait() + work_.engine_wait + host_.threads_wait; }
  Duration PeersWait() const;
  Duration SendingBacklog() const;
  double LinksFill() const;
  double DisksFill() const;
  double RequestsOverShare() const;
  void Sample(Instant now);
  Duration GrowWithRate(double from_rate, Duration longest) const;
  void AdjustDelay(Duration passed, Duration wait);
  void Batch();
  void HoldBack();

  HostLoad host_;
  WorkLoad work_;
  CommitLoad commit_;
  bool saving_ = false;
  Pace pace_;
  Regulator regulator_;

  Instant sampled_at_ = kLongAgo;
  HostLoad sampled_;
  size_t unsampled_bytes_ = 0;
  Duration least_wait_{};     // of the peers, since then
  double request_bytes_ = 0;  // These count for less as they get older.
  double packet_bytes_ = 0;
  double messages_ = 0;      // from the peers
  double sends_owed_ = 0;    // for those, over ten times as long
  double rate_ = 0;          // packets a second in the busier direction
  double sending_rate_ = 0;  // of those that have left
  Instant turned_at_ = kLongAgo;
  Duration longest_turn_{};  // since the last sample, with the wait for the next
  double round_ms_ = 0;      // smoothed, of those

  Instant burst_at_ = kLongAgo;
  Instant handed_over_at_ = kLongAgo;
  Instant late_at_ = kLongAgo;
  Instant read_at_ = kLongAgo;
  Duration unread_for_{};  // the packets that came directly
  Instant engine_ran_at_ = kLongAgo;
  bool pauses_engine_ = false;
};

}  // namespace hitless::flow
