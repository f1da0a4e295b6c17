#pragma once

#include <set>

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
  // The program is the radio node. It must not learn that it is set up while the Reset could still end a new UE's
  // connection.
  bool is_from_node() const { return is_from_node_; }

 private:
  enum class Stage { kAwaited, kIgnored, kDone };

  bool AdmitsThoughIgnored(const UeConnection& connection, uint16_t stream);

  Protocol protocol_;
  bool is_from_node_;
  Stage stage_ = Stage::kAwaited;
  uint32_t owed_;                  // acknowledgements: those for the predecessors' Resets, and then ours
  uint64_t last_acknowledgement_;  // of those, by its TSN
  uint64_t void_through_ = UINT64_MAX;
  std::set<Bytes> opened_;  // while it is ignored: the node's identifiers
  std::vector<Letter> due_;
};

}  // namespace hitless::exec
