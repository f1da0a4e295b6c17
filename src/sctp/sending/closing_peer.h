#pragma once

namespace hitless::sctp {

// Keeps DATA flowing to a peer that is closing while one of our addresses is dead.
//
// A peer that has sent SHUTDOWN acknowledges DATA by repeating that chunk (RFC 9260, 9.2). usrsctp sends those to its
// primary address even if that is dead. We hear only the few that its timer sends to another, so for seconds we may not
// even know that it is closing, and it aborts after five times its longest timeout. But a gap draws a SACK as well,
// and that goes to where the DATA came from. So the last two chunks of each burst change places.
class ClosingPeer {
 public:
  // These three are only for while an address is dead, or seems so to the peer.
  void OnSilence() { question_due_ = true; }
  void OnShutdown() { suspected_ = ignores_congestion_ = true; }
  void OnHeartbeatAnsweredButNotData() { suspected_ = gap_due_ = true; }

  void OnTimeout() { ignores_congestion_ = false; }
  // A peer that is closing sends none.
  void OnSackWithoutGaps() { *this = {}; }

  bool wants_gaps() const { return suspected_; }
  // The next SHUTDOWN may be too late, so this one lets out all that the peer has room for. The queue no longer grows.
  bool ignores_congestion() const { return ignores_congestion_; }
  // The answer to a heartbeat tells a peer that is closing from one that is gone.
  bool question_due() const { return question_due_; }
  void OnAsked() { question_due_ = false; }
  // What a timeout resends may all be duplicates, which make no gap. Two new chunks must follow it.
  bool gap_due() const { return gap_due_; }
  void OnBurstEnded() { gap_due_ = false; }

 private:
  bool suspected_ : 1 = false;
  bool ignores_congestion_ : 1 = false;
  bool question_due_ : 1 = false;
  bool gap_due_ : 1 = false;
};

}  // namespace hitless::sctp
