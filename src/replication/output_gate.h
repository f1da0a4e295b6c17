#pragma once

#include <deque>
#include <variant>

#include "base/codec.h"
#include "base/names.h"
#include "base/readahead.h"
#include "base/spare_buffers.h"
#include "replication/position.h"
#include "sctp/types/packet_list.h"

namespace hitless::replication {

struct ToPeer {
  static constexpr uint8_t kType = 1;
  sctp::Datagram datagram;
  static void Fields(auto& self, auto&& visit) { visit(self.datagram, self.datagram.may_wait, self.datagram.mtu); }
};

struct ToApplication {
  static constexpr uint8_t kType = 2;
  ConnectionId connection;
  ByteView frames;
  static void Fields(auto& self, auto&& visit) { visit(self.connection, self.frames); }
};

// Round-trip samples, which must be corrected if they have waited for long.
struct PerishableToPeer {
  static constexpr uint8_t kType = 3;
  ToPeer output;
  Instant held_at;
  static void Fields(auto& self, auto&& visit) { visit(self.output, self.held_at); }
};

using Output = std::variant<ToPeer, ToApplication, PerishableToPeer>;

inline Output OutputOf(const sctp::Datagram& datagram, Instant now) {
  return datagram.perishable ? Output(PerishableToPeer{{datagram}, now}) : ToPeer{datagram};
}

// Holds each output until the followers have the facts that it reveals: the one rule of the design.
//
// Nobody works out which facts those are. A turn's output waits for every fact up to the end of that turn, unless it
// is added to an earlier one that has provided for it.
class OutputGate {
 public:
  // Copies the output's bytes.
  void Hold(const Output& output);
  // Takes outputs that are encoded as records, and leaves the buffer empty.
  void HoldAll(ByteBuffer& outputs);
  // Release hands it back whole.
  void HoldList(sctp::SharedPackets packets);
  // Stands in the queue for output that is too large to keep here. Its maker sends it once the mark has passed.
  GateMark Mark();
  GateMark open_turn() const { return {passed_.value + turns_.size() + 1}; }  // what that would return
  // For output that reveals nothing of any turn after that of `mark`. It leaves with that turn, or as soon as possible.
  void HoldWith(GateMark mark, const Output& output);
  GateMark passed() const { return passed_; }
  // What was held since the last call leaves once `needs` is committed.
  void EndTurn(LogIndex needs, Instant now);

  bool CanRelease(LogIndex committed) const { return !turns_.empty() && turns_.front().needs <= committed; }
  // Hands `emit` output that `committed` allows, in order. Returns how long the oldest of it had waited.
  std::optional<Duration> Release(LogIndex committed, Instant now, auto&& emit) {
    if (committed < passed_needed_) return std::nullopt;
    Emit(late_, emit);
    late_.clear();
    std::optional<Duration> waited;
    for (size_t released = 0; released < kReleasedPerCall && CanRelease(committed); DropOldest()) {
      released_at_ = now;
      if (!waited) waited = now - turns_.front().ended_at;
      released += turns_.front().outputs.size();
      Emit(turns_.front().outputs, emit);
    }
    return waited;
  }

  bool empty() const { return open_.empty() && turns_.empty() && late_.empty(); }
  // For how long output has waited while none has left.
  Duration shut_for(Instant now) const {
    return turns_.empty() ? 0s : now - std::max(turns_.front().ended_at, released_at_);
  }
  size_t bytes() const { return bytes_ + late_.size(); }

 private:
  // One slow sync can leave tens of megabytes waiting, and to copy them all at once takes longer than a mate waits.
  static constexpr size_t kReleasedPerCall = 2 * kMiB;

  struct Turn {
    LogIndex needs;
    Instant ended_at;
    ByteBuffer outputs;
  };

  // Among the records, it stands for the first of `lists_`.
  struct NextList {
    static constexpr uint8_t kType = 255;
    static void Fields(auto&, auto&&) {}
  };

  void Emit(ByteView outputs, auto& emit) {
    for (Readahead readahead(outputs); const auto raw = TakeRecord(outputs);) {
      readahead.Follow(outputs);
      if (raw->type == NextList::kType) {
        emit(TakeList());
        continue;
      }
      VisitRecord<Output>(*raw, [&](const auto& output) {
        emit(output);
        return true;
      });
    }
  }
  sctp::SharedPackets TakeList();
  void DropOldest();

  ByteBuffer open_;
  Spares<ByteBuffer> spares_;
  std::deque<Turn> turns_;
  std::deque<sctp::SharedPackets> lists_;
  size_t bytes_ = 0;
  bool marked_ = false;  // the open turn
  GateMark passed_;
  LogIndex passed_needed_;  // A new follower may not have it yet.
  ByteBuffer late_;         // for turns that have passed
  Instant released_at_ = kLongAgo;
};

}  // namespace hitless::replication
