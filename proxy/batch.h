#pragma once

#include "base/format_level.h"
#include "core/core.h"

namespace hitless::proxy {

using client::Association;

// What an entry of the application's table is. It is the first byte of the key, and the values are stored.
enum class Kind : uint8_t { kBackend, kSourcePort, kBridge, kOwed, kListed, kReader, kParked, kMoveNote = 16 };

// The key of an entry that is one of several of a peer.
struct EntryName {
  Association peer = 0;
  uint64_t number = 0;

  static void Fields(auto& self, auto&& visit) { visit(self.peer, self.number); }
};

// The next commit, and the requests that follow it.
//
// All that the proxy decides goes into one commit with the events that caused it, so a successor goes on from a state
// that is whole. A connect or a close cannot be part of a commit. Each therefore follows the commit that calls for it,
// and a successor makes it again.
class Batch {
 public:
  struct Closing {
    Association association = 0;
    bool aborts = false;
  };

  Batch(client::Core& core, Random& random, const FormatLevel& format);
  virtual ~Batch() = default;

  // Below k3_1, the proxy of 3.0.0 may take over. It passes over the kinds and the fields that it does not know.
  FormatLevel format() const { return format_; }
  // One more message, and a few entries, still fit a batch that is not full.
  bool is_full() const;
  // After false, the core gives a Writable event.
  virtual bool HasRoom(Association association) { return core_.HasRoom(association); }

  void Send(Association to, client::Message message, uint64_t context);
  void Consume(Association association, uint64_t through) { progress_.push_back({association, through}); }
  void ConsumeAnswers() { has_answers_ = true; }
  void Put(Kind kind, const auto& key, const auto& value) {
    value_.clear();
    Encoder{value_}(value);
    Change(KeyOf(kind, key), value_);
  }
  void Delete(Kind kind, const auto& key) { Change(KeyOf(kind, key), std::nullopt); }
  void DeleteForeign(Association association, ByteView key);  // of an application that has had the pool's name
  void SetCheckpoint(const auto& checkpoint) { Encoder{checkpoint_.emplace()}(checkpoint); }
  void ClearCheckpoint() { checkpoint_.emplace(); }
  void Order(sctp::Order order) { requests_.emplace_back(std::move(order)); }
  void Close(Association association, bool aborts) { requests_.emplace_back(Closing{association, aborts}); }

  // A *barrier* is an order that changes nothing. Notices keep their order, so when its answer has come, so has every
  // send that has failed at once.
  uint64_t RaiseBarrier();
  bool OnAnswered(const client::Answered& answered);  // Returns false unless that is of a barrier.
  bool IsPassed(uint64_t barrier) const { return passed_barrier_ >= barrier; }

  // After kQueueFull, call it again before anything is added. After any other failure the ownership is of no more use.
  client::Result Commit();
  bool is_empty() const;
  const auto& sends() const { return sends_; }
  const client::Entries& changes() const { return changes_; }
  const auto& requests() const { return requests_; }
  client::Ticket last_commit() const { return last_commit_; }
  client::Status Inspect(Association association, mailbox::frame::Inspected& answer) {
    return core_.Inspect(association, answer);
  }
  bool IsAccepted(client::Ticket ticket) const { return core_.Acceptance(ticket) == client::Status::kOk; }
  // Whether the first commit with at least that ticket has been made, and is accepted. Ask again until it is.
  bool HasAcceptedCommitFrom(client::Ticket ticket) const { return accepted_commit_ >= ticket; }
  // Whether the peer has confirmed all that was committed for it. Ask again until it has.
  bool IsConfirmed(Association association) { return Inspect(association).value_or(false); }
  std::optional<bool> Inspect(Association association);  // the same, or nothing until the gateway has answered

 private:
  ByteView KeyOf(Kind kind, const auto& key) {
    key_.clear();
    Encoder{key_}(kind, key);
    return key_;
  }
  void Change(ByteView key, std::optional<ByteView> value);
  bool has_commit() const;

  client::Core& core_;
  const FormatLevel& format_;
  std::vector<client::Progress> progress_;
  std::vector<client::Outgoing> sends_;
  std::vector<client::Event> sent_;  // It holds their payloads.
  size_t bytes_ = 0;
  client::Entries changes_;
  size_t change_count_ = 0;
  std::optional<Bytes> checkpoint_;
  bool has_answers_ = false;
  std::deque<std::variant<sctp::Order, Closing>> requests_;
  client::Ticket last_commit_ = 0;
  client::Ticket awaited_commit_ = 0;
  client::Ticket accepted_commit_ = 0;
  uint64_t last_barrier_;  // It is the order's context.
  uint64_t passed_barrier_ = last_barrier_;
  Bytes key_;
  Bytes value_;
};

// The context of a send. It says whose message that was if it comes back, even after its bridge has gone.
struct Label {
  uint64_t tsn : 47 = 0;  // zero if the proxy has written it
  uint64_t is_to_peer : 1 = 0;
  uint64_t source_port : 16 = 0;
};

// How much of the table messages may take. While it is spent, those that need a place wait in the mailbox, unless their
// backend has less than its share.
struct TableBudget {
  static constexpr size_t kOverhead = 256;  // of an entry

  size_t limit = 256 * kMiB;
  size_t used = 0;
  size_t parked = 0;  // Of that. Those messages outlast their legs, and then count for no backend.

  bool may_park() const { return parked < limit / 2; }
  bool has_room() const { return used < limit; }
  bool HasRoomFor(size_t backends_bytes, size_t backends) const {
    return has_room() || backends_bytes < limit / backends;
  }
  void Take(size_t bytes) { used += bytes + kOverhead; }
  void Give(size_t bytes) { used -= bytes + kOverhead; }
};

}  // namespace hitless::proxy
