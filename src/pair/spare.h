#pragma once

#include <functional>
#include <vector>

#include "pair/config.h"
#include "pair/record.h"

namespace hitless::pair {

// An idle machine's search for a side to serve. It watches the records of the pairs that it may serve, and ends with
// the first that names it.
//
// It claims one side at a time, and repeats that claim until the record has moved on, so it never wins two. Of several
// spares, the arbiter lets one win.
//
// Every spare reads every pair's record, so a few spares can cost the arbiter more than the fleet does. But a primary
// drops a silent standby at once, and offers its side only `vacant_after` later. So a record that names a standby is
// left unread for nearly that long. And only a few reads are under way at once: each may need a handshake, and hundreds
// of those keep an arbiter too busy to finish any.
class Spare {
 public:
  struct Candidate {
    std::array<std::optional<MachineName>, 2> names;  // by Side: as whom this machine would hold it, if it can
    Duration poll;
    Duration timeout;
    Duration cold_start_after;
    Duration vacant_after;

    static Candidate For(const Config& config) {
      return {.poll = config.arbiter_poll,
              .timeout = config.arbiter_timeout,
              .cold_start_after = config.cold_start_after,
              .vacant_after = config.vacant_after};
    }
  };
  struct Request {
    size_t pair;
    ArbiterRequest request;
  };
  struct Place {
    size_t pair;
    Side side;
  };

  // What a claim expects to find. It can land for as long as the store has that.
  struct Claim {
    size_t pair;
    uint64_t store;
    uint64_t revision;
  };
  // Asked before a claim is sent. It returns whether the machine could serve there, and has the claim on its disk.
  using Prepare = std::function<bool(Side, const Claim&)>;

  // `earlier` is the last claim that a former process prepared.
  explicit Spare(
      const std::vector<Candidate>& candidates, Prepare prepare = [](Side, const Claim&) { return true; },
      std::optional<Claim> earlier = std::nullopt);

  // Call it until there is none.
  std::optional<Request> PollRequest(Instant now);
  void OnReply(Instant now, size_t pair, const ArbiterReply& reply);
  Instant deadline() const;

  const std::optional<Place>& place() const { return place_; }
  bool is_claiming() const { return claim_ || earlier_; }  // A claim may yet land.
  size_t pairs_in_sight() const;                           // those whose arbiter answers

 private:
  enum class Sight { kNotYet, kAnswered, kLost };
  struct Watched {
    Candidate candidate;
    Sight sight = Sight::kNotYet;
    Reading reading;
    Instant changed_at = kLongAgo;
    std::optional<Side> last_primary;  // of the last record that was seen
    Instant stirred_at = kLongAgo;     // when the store last changed, or held a record
    Instant ask_at = kLongAgo;
    uint64_t awaited = 0;      // the id of a request
    bool passed_over = false;  // until the record changes
  };

  static std::optional<Side> SideOnOffer(const Watched& watched, Instant now);
  size_t NextToAsk() const;
  static bool MayRest(const Watched& watched);
  void Rest(Instant now, size_t pair, bool is_first);
  void ChooseClaim(Instant now);
  void RepeatEarlierClaim();
  void MakeClaim(size_t pair, Side side);
  void ReturnIfForgotten(Instant now, size_t pair);
  void Learn(Instant now, size_t pair, Reading reading);

  Prepare prepare_;
  std::optional<Claim> earlier_;
  std::vector<Watched> watched_;
  std::optional<Request> claim_;  // it may have landed, or may yet
  std::optional<Place> place_;
  Instant polled_at_ = kLongAgo;
  uint64_t last_id_ = 0;
};

}  // namespace hitless::pair
