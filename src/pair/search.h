#pragma once

#include <vector>

#include "pair/context.h"

namespace hitless::pair {

// Looks for the pair's other machines on every network that this one has, the peers' too, whether that is routed or
// not.
//
// Heartbeats need the link or the management network, and both sides' addresses there. A node that hears none may be
// about to begin a lineage beside a living primary, or to take addresses that another machine uses. So it broadcasts a
// query, which needs no address and passes the fence, and every gateway of the pair answers with where it stands.
// An answer counts only for a moment after the query that it echoes, so a recording proves nothing.
//
// Silence proves nothing either: no network may be left between the machines, and c1eee994 does not answer.
class Search {
 public:
  static constexpr Duration kBetweenQueries = 50ms;
  // A machine that is there has answered by then, though a few frames are lost.
  static constexpr Duration kAnswerLasts = 5 * kBetweenQueries;

  struct Query {
    Member asker;
    Instant sent_at;

    static void Fields(auto& self, auto&& visit) { visit(self.asker, self.sent_at); }
  };
  // A query as it is sent. The role is for a machine with another key, which can read it but gets no answer.
  struct Call {
    static constexpr uint8_t kType = 4;

    Query query;
    Role role = Role::kJoining;

    static void Fields(auto& self, auto&& visit) { visit(self.query, Appended(self.role)); }
  };
  struct Answer {
    static constexpr uint8_t kType = 5;

    Query query;
    Member member;
    MachineName machine;
    Role role = Role::kJoining;
    Reading reading;
    bool uses_side = false;  // its link and management addresses

    static void Fields(auto& self, auto&& visit) {
      visit(self.query, self.member, self.machine, self.role, self.reading, self.uses_side);
    }
  };

  explicit Search(const Context& context) : context_(context) {}

  void OnBroadcast(ByteView bytes);
  // A broadcast or a heartbeat seems to be from a machine of this pair, but has a key that this one lacks.
  void OnOtherKey(ByteView unverified);
  void Step(const Member& self, bool asks);
  // Call it until there is none. `ours` lacks only its query.
  std::optional<Bytes> PollBroadcast(const Answer& ours);
  bool has_broadcast() const { return query_ || !unanswered_.empty(); }

  // The latest of each machine that has just answered.
  const std::vector<Answer>& answers() const { return answers_; }
  bool FindsPrimary() const { return std::ranges::count(answers_, Role::kPrimary, &Answer::role) > 0; }
  // That machine may be a primary, or use any side. Anybody can fake this, so it may only make a node wait.
  bool hears_other_key() const { return context_.watch.now() < other_key_at_ + kAnswerLasts; }
  // It says that it is a primary. So our record, if we have one, is older than a change of the key.
  bool hears_primary_of_other_key() const { return context_.watch.now() < other_primary_at_ + kAnswerLasts; }
  // Some machine other than the mate is searching.
  bool is_sought() const { return context_.watch.now() < sought_at_ + kAnswerLasts; }
  // When this node last told the standby that the record still names it, which renews that machine's Tenure.
  Instant vouched_at() const { return vouched_at_; }

 private:
  static constexpr size_t kMostMachines = 8;

  bool IsFresh(const Answer& answer) const;

  const Context context_;
  Member self_;
  Instant asked_at_ = kLongAgo;
  Instant vouched_at_ = kLongAgo;
  Instant other_key_at_ = kLongAgo;
  Instant other_primary_at_ = kLongAgo;
  Instant sought_at_ = kLongAgo;
  std::optional<Query> query_;  // ours, until it is polled
  std::vector<Query> unanswered_;
  std::vector<Answer> answers_;
};

}  // namespace hitless::pair
