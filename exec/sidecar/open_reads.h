#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "aside/open_read.h"
#include "base/codec.h"
#include "base/time.h"
#include "replay/contract.h"

namespace hitless::exec {

// The messages that the program has read, and for which the pair has committed no receipt.
//
// The commit that consumes a read also puts it into the application's table, unless it has the receipt too. The commit
// that has the receipt deletes the entry. So at every moment a message is unconsumed, in the table, or finished.
class OpenReads {
 public:
  using Id = uint64_t;  // in the order of the first reads, over all programs; never zero
  using AtRest = Contract::AtRest;

  // What the table has of one. The entry's association is that of the message.
  struct Stored {
    client::Message message;
    std::string peer_address;
    uint16_t peer_port = 0;
    uint16_t local_port = 0;
    int64_t time = 0;         // of its first read, in seconds since 1970
    bool may_repeat = false;  // Its contract allows that, and no effect has followed a read of it.
    bool is_diameter = false;
    uint8_t deaths = 0;  // of programs that had read it
    Id request = 0;      // If it answers a relay's forward: the read that this was made for, and with which it ends.
    uint16_t ssn = 0;

    static void Fields(auto& self, auto&& visit) { aside::FieldsOfOpenRead(self, visit); }
  };
  // The Diameter request that a relay has sent for a read. It has an entry of its own.
  struct Forward {
    client::Association link = 0;
    uint32_t hop_by_hop = 0;
    uint64_t identity = 0;  // see IdentityOfRequest

    static void Fields(auto& self, auto&& visit) { visit(self.link, self.hop_by_hop, self.identity); }
  };
  struct Read : Stored {
    enum class Place {
      kUnconsumed,
      kTable,   // or on its way there, with the next commit
      kListed,  // It is set aside, and is withdrawn if its receipt comes.
    };
    Place place = Place::kUnconsumed;
    std::string key;
    std::string_view flow;  // the beginning of that, if it must stay in order with others
    AtRest at_rest = AtRest::kStaysOpen;
    bool is_unread = false;    // This program has yet to be given it.
    bool is_fresh = false;     // It has been read since the last commit.
    bool has_receipt = false;  // which is not committed yet
    Instant read_at;
    Id answer = 0;
    std::optional<Forward> forward;
  };
  // Why a read is no longer open.
  enum class End { kFinished, kInDoubt, kDropped };

  // What one commit of the gateway's does.
  struct Step {
    std::vector<Id> consumed;
    std::vector<uint64_t> writes;  // by their steps
    std::vector<std::pair<Id, Forward>> forwards;
    size_t changes = 0;  // so many of those that wait
    // All writes up to this step are in it or before it, so the receipts up to there count without one of their own.
    uint64_t complete_through = 0;
    bool is_at_rest = false;
  };
  struct Plan {
    client::Entries entries;
    size_t count = 0;
    std::set<Id> ended;
  };

  // Beyond these the oldest leave, in doubt.
  static constexpr size_t kMostReads = 65536, kMostBytes = 64 * kMiB;

  explicit OpenReads(std::function<void(Id, const Read&, End)> on_end) : on_end_(std::move(on_end)) {}

  // The reads that a table has, each still to be given or dropped. Entries that are not ours are passed over.
  static std::map<Id, Read> Decode(const client::Entries& table);
  void Inherit(std::map<Id, Read> reads, int64_t clock_lead = 0);  // Their times are moved on by so many seconds.
  // It is consumed elsewhere, and waits for its turn.
  Id AddUnread(Stored stored, Read::Place place = Read::Place::kTable);
  Id FindUnread(const client::MessageName& name) const;

  Id OnRead(Instant now, Stored stored, Contract::Terms terms, Read::Place place = Read::Place::kUnconsumed);
  void OnReadAgain(Instant now, Id id, Contract::Terms terms);
  // A write or a call. The read may not have been collected yet, so it is looked for only by Match.
  void OnReceipt(std::string key, uint64_t step) { unmatched_.emplace_back(std::move(key), step); }
  void Match();
  void OnEffect();
  void Expose(Id id);  // An effect may have followed this one.
  void ExposeByKey(std::string_view key);
  void CountDeath(Id id);
  void ForgetForward(Id id);
  void MarkAsListed(Id id);
  void Drop(Id id, End end = End::kDropped);
  void Undo(uint64_t committed_step);

  // Stops early once it has more than one commit can take.
  Plan PlanFor(const Step& step) const;
  void OnCommitted(const Step& step, const Plan& plan);
  // Ends what a commit with those terms would, for later commits to delete. The writes must have been committed.
  void Settle(uint64_t complete_through, bool is_at_rest);
  void OnStepCommitted();
  void ForgetTable();  // It is another's, or lost. Only the reads that are listed stay.

  const Read* Find(Id id) const;
  const std::map<Id, Read>& all() const { return reads_; }
  size_t bytes() const { return bytes_; }
  size_t changes() const { return changes_.size(); }
  bool has_dues() const { return !changes_.empty() || !receipts_.empty(); }
  bool has_repeatable() const { return !repeatable_.empty(); }  // that this program has read

 private:
  struct Change {
    Id id = 0;
    client::Association link = 0;
    bool is_of_forward = false;
  };

  Read& Add(Id id, Read read);
  void Open(Instant now, Id id, Read& read, Contract::Terms terms);
  void ExposeOvertaken(Id id, const Read& finished);
  void NoteChange(Id id, const Read& read);
  std::set<Id> EndedBy(const Step& step) const;
  void EndAll(const std::set<Id>& ended, bool is_deleted);
  void Remove(Id id, End end, bool is_deleted);

  std::function<void(Id, const Read&, End)> on_end_;
  Id last_id_ = 0;
  std::map<Id, Read> reads_;
  size_t bytes_ = 0;
  std::set<std::pair<std::string_view, Id>> by_key_;   // those without a receipt
  std::set<std::pair<std::string_view, Id>> by_flow_;  // those of them that nothing has overtaken
  std::set<std::pair<client::MessageName, Id>> unread_;
  std::set<Id> repeatable_;
  std::set<Id> until_rest_;
  std::vector<Id> fresh_;
  std::vector<std::pair<std::string, uint64_t>> unmatched_;
  std::multimap<uint64_t, Id> receipts_;  // by their steps
  std::deque<Change> changes_;            // entries that the table has yet to be brought up to date on
};

}  // namespace hitless::exec
