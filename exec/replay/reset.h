#pragma once

#include "replay/ran.h"
#include "replay/transcript.h"

namespace hitless::exec {

// Tells the peer of an NGAP or S1AP association that a new program has none of its predecessor's UE contexts (3GPP TS
// 38.413, 8.7.4), and keeps from that program what the peer has sent about them.
//
// The new program gives out the same UE identifiers again, so an old message could be taken for another subscriber's.
// The Reset ends all the UE connections that the peer has when it acknowledges. So each message about a UE is void if
// its TSN is below that of the acknowledgement, on whichever stream it comes.
//
// Some radio nodes ignore a Reset. For those, only the connections that are opened in the new program's sight count,
// and each other one is released when the node next uses it.
class Reset {
 public:
  // 3GPP names no time. This is longer than a takeover, and well within the 15 s after which a UE tries again.
  static constexpr Duration kAcknowledgedWithin = 3s;
  // What waits for an acknowledgement takes room in the receive window, through which that must come.
  static constexpr size_t kMostWaiting = 1024;

  Reset() = default;  // to be decoded
  // The transcript is the association's, as it was inherited.
  Reset(Protocol protocol, const Transcript& transcript);

  // What is to be sent to the peer now. The Reset itself must go ahead of all that the program writes.
  std::vector<Letter> TakeDue() { return std::exchange(due_, {}); }
  // For each of the peer's messages, as soon as it has come.
  void OnArrival(ByteView payload, uint64_t tsn);
  // Whether the fate of this message depends on the acknowledgement, so that it had better wait.
  bool IsUndecided(ByteView payload) const;
  // For each of the peer's messages, in its turn. Returns whether the program is to read it, and may change it.
  bool Admits(Bytes& payload, uint16_t stream, uint64_t tsn);
  void TakeForIgnored() { stage_ = Stage::kIgnored; }

  bool is_awaited() const { return stage_ == Stage::kAwaited; }
  bool is_done() const { return stage_ == Stage::kDone; }
  bool has_due() const { return !due_.empty(); }
  // The program is the radio node. It must not learn that it is set up while the Reset could still end a new UE's
  // connection.
  bool is_from_node() const { return is_from_node_; }

  // The proxy stores it, so that a takeover does not interrupt it.
  static void Fields(auto& self, auto&& visit) {
    visit(self.protocol_, self.is_from_node_, self.stage_, self.owed_, self.last_acknowledgement_, self.void_through_,
          self.opened_, self.due_);
  }

 private:
  enum class Stage : uint8_t { kAwaited, kIgnored, kDone };

  bool AdmitsThoughIgnored(const UeConnection& connection, uint16_t stream);

  Protocol protocol_ = Protocol::kNone;
  bool is_from_node_ = false;
  Stage stage_ = Stage::kAwaited;
  uint32_t owed_ = 0;                  // acknowledgements: those for the predecessors' Resets, and then ours
  uint64_t last_acknowledgement_ = 0;  // of those, by its TSN
  uint64_t void_through_ = UINT64_MAX;
  std::vector<Bytes> opened_;  // while it is ignored: the node's identifiers, sorted
  std::vector<Letter> due_;
};

}  // namespace hitless::exec
