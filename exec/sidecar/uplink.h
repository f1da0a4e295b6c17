#pragma once

#include <functional>
#include <set>

#include "hitless/client.h"
#include "sidecar/association.h"
#include "sidecar/clocks.h"
#include "sidecar/counters.h"
#include "sidecar/sip_links.h"

namespace hitless::exec {

// What one sidecar leaves to the next.
struct ApplicationCheckpoint {
  bool settled = true;          // it has left in good order
  std::vector<uint16_t> ports;  // that it has asked the gateway to listen on
  std::vector<SipLinks::Unanswered> sip_requests;
  Clocks::Offset clock;  // by which the open reads bear their times

  friend bool operator==(const ApplicationCheckpoint&, const ApplicationCheckpoint&) = default;
  static void Fields(auto& self, auto&& visit) {
    uint32_t maybe_lost = 0;  // Only a sidecar of 2.0.1 reads these two.
    bool marks_reads = true;
    visit(self.settled, maybe_lost, self.ports, Appended(marks_reads), Appended(self.sip_requests),
          Appended(self.clock));
  }
};

// Turns the associations' reads and dues into commits.
//
// A write is never accepted before the reads that came before it are consumed, nor before an earlier write that the
// gateway has room for. An ending or an order comes behind all of those, and so does a receipt that is no write.
class Uplink {
 public:
  struct Terms {
    bool is_clean = false;
    uint64_t step = 0;           // Later writes wait for the next commit.
    bool has_all_writes = true;  // None waits for a handshake.
  };
  enum class Outcome {
    kAsAsked,
    kDoubtful,  // Some send queue has no room for its writes, so the rest does not count.
    kJammed,    // The library takes nothing at present, as behind an overloaded gateway.
    kTableFull,
  };

  // `on_consumed` is called for an association that has ended, when it has no unconsumed reads left.
  Uplink(std::unique_ptr<client::Client> client, OpenReads& open, Counters& counters,
         std::function<void(Association&)> on_consumed)
      : client_(std::move(client)), open_(open), counters_(counters), on_consumed_(std::move(on_consumed)) {}

  client::Client& client() { return *client_; }
  ApplicationCheckpoint& checkpoint() { return checkpoint_; }

  void Note(Association& association);  // its reads or dues have changed
  void CountMomentsFrom(uint64_t moment) { first_moment_ = std::max(first_moment_, moment); }  // see Seniority
  void NoteAnswer() { has_answers_ = true; }
  void OrderAfterCommit(std::function<void()> order) { orders_.push_back(std::move(order)); }
  void Retry();  // those whose send queue was full

  bool has_output() const { return has_output_ || !orders_.empty(); }
  bool has_dues() const {
    return !listed_.empty() || has_answers_ || open_.has_dues() || committed_checkpoint_ != checkpoint_;
  }
  bool has_writes_left_out() const { return !full_.empty(); }
  // All with reads that are unconsumed.
  std::vector<AssociationRef> Unconsumed() const;

  Outcome Commit(const Terms& terms);
  void PlaceOrders();  // after a commit
  // Takes note of what has been accepted. Returns the step of the last such commit.
  uint64_t PollAccepted();
  bool has_unaccepted() const { return !unaccepted_.empty(); }
  bool has_unaccepted_writes() const { return std::ranges::any_of(unaccepted_, &Unaccepted::writes); }
  bool is_settled() const { return !has_dues() && !has_output() && full_.empty() && unaccepted_.empty(); }

  // A commit may always use the reserve, for sends that had credit. After this, credit is given for the reserve too.
  void SpendReserve();
  bool is_reserve_spent() const { return is_reserve_spent_; }
  // Aborts the associations whose writes still wait for room, so that their peers see no stream with a hole.
  void AbortFull(const std::function<void(const Association&, const Write&)>& on_unsent);
  void DropOrders() { orders_.clear(); }
  // Forgets all that is not accepted, and counts it.
  void WriteOff();

 private:
  struct Part {
    Association* association = nullptr;
    size_t writes = 0;  // its first so many
    size_t reads = 0;   // likewise
  };
  enum class Stage {
    kEarly,  // More of this commit follows.
    kLast,
  };
  enum class Attempt { kDone, kTooLarge, kRefused, kJammed, kTableFull };
  struct Unaccepted {
    client::Ticket ticket = 0;
    size_t writes = 0;
    uint64_t step = 0;  // that is safe with it, or zero
  };

  size_t CountWrites(Association& association, uint64_t step) const;
  OpenReads::Step ReceiptsOf(const Terms& terms) const;
  Attempt CommitInParts(const std::vector<AssociationRef>& due, const Terms& terms);
  Attempt SubmitChanges();
  Attempt SubmitWrites(const std::vector<AssociationRef>& due, uint64_t step);
  Attempt SubmitWithoutWrites(std::span<const Part> parts, Stage stage);
  Attempt Submit(std::span<const Part> parts, Stage stage, OpenReads::Step step = {});
  std::optional<Transcript> TranscriptAfter(const Part& part, Stage stage) const;
  void End(Association& association);

  std::unique_ptr<client::Client> client_;
  OpenReads& open_;
  Counters& counters_;
  std::function<void(Association&)> on_consumed_;
  ApplicationCheckpoint checkpoint_;
  std::optional<ApplicationCheckpoint> committed_checkpoint_;
  std::vector<AssociationRef> listed_;
  std::set<AssociationRef> full_;
  std::vector<std::function<void()>> orders_;
  std::deque<Unaccepted> unaccepted_;
  uint64_t accepted_step_ = 0;
  uint64_t first_moment_ = 0;
  bool has_output_ = false;
  bool has_answers_ = false;
  bool is_reserve_spent_ = false;
};

}  // namespace hitless::exec
