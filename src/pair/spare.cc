#include "pair/spare.h"

#include <algorithm>

#include "base/assert.h"

namespace hitless::pair {
namespace {

constexpr int kMostReadsAtOnce = 8;

}  // namespace

Spare::Spare(const std::vector<Candidate>& candidates, Prepare prepare, std::optional<Claim> earlier)
    : prepare_(std::move(prepare)), earlier_(earlier) {
  for (const Candidate& candidate : candidates) watched_.push_back({candidate});
}

std::optional<Spare::Request> Spare::PollRequest(Instant now) {
  if (place_) return std::nullopt;
  if (earlier_) RepeatEarlierClaim();
  if (!claim_ && !earlier_) ChooseClaim(now);
  polled_at_ = now;
  const size_t pair = NextToAsk();
  Watched& watched = watched_.at(pair);
  if (now < watched.ask_at) return std::nullopt;
  const bool claiming = claim_ && claim_->pair == pair;
  if (watched.awaited != 0) watched.sight = Sight::kLost;
  Request request = claiming ? *claim_ : Request{pair};
  watched.awaited = request.request.id = ++last_id_;
  const Duration timeout = watched.candidate.timeout;  // An answer counts only until the next request.
  watched.ask_at = now + (claiming ? timeout : std::max(timeout, watched.candidate.poll));
  return request;
}

// The pair that is due first, of those for which there is room. Pairs whose arbiter answers have room of their own, so
// that no dead arbiter keeps them waiting. A claim needs none.
size_t Spare::NextToAsk() const {
  const auto is_under_way = [&](const Watched& each) { return each.awaited != 0 && polled_at_ < each.ask_at; };
  std::array<int, 2> under_way{};
  for (const Watched& each : watched_) under_way[each.sight == Sight::kAnswered] += is_under_way(each) ? 1 : 0;
  const auto due_at = [&](const Watched& each) {
    const bool has_room = is_under_way(each) || under_way[each.sight == Sight::kAnswered] < kMostReadsAtOnce;
    return has_room || (claim_ && &each == &watched_[claim_->pair]) ? each.ask_at : kNever;
  };
  return std::ranges::min_element(watched_, {}, due_at) - watched_.begin();
}

// A lone primary renews its record at every poll. One that does not is dead, and a spare would be wasted on it.
// A knock is no sign of it.
std::optional<Side> Spare::SideOnOffer(const Watched& watched, Instant now) {
  const std::optional<Record>& record = watched.reading.record;
  if (!record || !record->holders.vacant || record->knocked || watched.sight != Sight::kAnswered) return std::nullopt;
  if (record->holders.needed.level > kLatestFormat) return std::nullopt;
  const bool primary_lives = now <= watched.changed_at + watched.candidate.poll + watched.candidate.timeout;
  const Side side = Other(record->primary.side);
  return primary_lives && watched.candidate.names[Index(side)] ? std::optional(side) : std::nullopt;
}

void Spare::ChooseClaim(Instant now) {
  // A record that has not been read may name this machine already.
  if (std::ranges::any_of(watched_, [](const Watched& each) { return each.sight == Sight::kNotYet; })) return;
  for (size_t pair = 0; pair < watched_.size(); ++pair) {
    Watched& watched = watched_[pair];
    const std::optional<Side> side = SideOnOffer(watched, now);
    if (!side || watched.passed_over) continue;
    if (prepare_(*side, {pair, watched.reading.arbiter, watched.reading.revision})) return MakeClaim(pair, *side);
    watched.passed_over = true;
  }
}

void Spare::RepeatEarlierClaim() {
  const Watched& watched = watched_.at(earlier_->pair);
  const Reading& reading = watched.reading;
  if (reading.arbiter == 0) return;
  const Claim claim = *std::exchange(earlier_, std::nullopt);
  if (reading.arbiter != claim.store || reading.revision != claim.revision || !reading.record ||
      !reading.record->holders.vacant)
    return;
  const Side side = Other(reading.record->primary.side);
  if (watched.candidate.names[Index(side)]) MakeClaim(claim.pair, side);
}

void Spare::MakeClaim(size_t pair, Side side) {
  Watched& watched = watched_[pair];
  Record claimed = *watched.reading.record;
  HITLESS_RULE(SpareClaimsOnlyWhatIsOffered, claimed.holders.vacant && !claimed.standby);
  HITLESS_RULE(SpareClaimsOneSideAtATime, !claim_);
  ++claimed.sequence;
  claimed.knocked = false;
  claimed.holders.names[Index(side)] = *watched.candidate.names[Index(side)];
  claimed.holders.vacant = false;
  claim_ = {pair, {.expected = watched.reading, .replacement = claimed}};
  watched.ask_at = kLongAgo;
  watched.awaited = 0;
}

void Spare::OnReply(Instant now, size_t pair, const ArbiterReply& reply) {
  Watched& watched = watched_.at(pair);
  if (reply.id == watched.awaited) {
    watched.awaited = 0;
    watched.sight = reply.reading ? Sight::kAnswered : Sight::kLost;
  }
  if (!reply.reading || place_) return;
  Learn(now, pair, *reply.reading, reply.id);
  ReturnIfForgotten(now, pair);
}

// A primary that lives posts an offer in a store that has lost the record, every two `cold_start_after`. If nothing
// stirs for twice that long, the other side's own machine goes back, as if there were no spares.
void Spare::ReturnIfForgotten(Instant now, size_t pair) {
  Watched& watched = watched_[pair];
  const std::optional<Record>& record = watched.reading.record;
  if (record) watched.last_primary = record->primary.side;
  watched.stirred_at = record && !record->is_posted_offer() ? now : std::max(watched.stirred_at, watched.changed_at);
  if (!watched.last_primary || claim_ || now < watched.stirred_at + 4 * watched.candidate.cold_start_after) return;
  const Side side = Other(*watched.last_primary);
  if (watched.candidate.names[Index(side)] == MachineName()) place_ = {pair, side};
}

// An answer may be late, and so older than what is known. To a later request, it shows a store that has gone back.
void Spare::Learn(Instant now, size_t pair, Reading reading, uint64_t request) {
  Watched& watched = watched_[pair];
  const bool same_store = reading.arbiter == watched.reading.arbiter;
  const bool goes_on = same_store && reading.revision > watched.reading.revision;
  if (same_store && !goes_on && request <= watched.learnt_after) return;
  const bool posted = reading.record && reading.record->is_posted_offer();
  if (reading.record && reading.record->arbiter != reading.arbiter && !posted) reading.record.reset();  // restored
  if (reading == watched.reading) return;
  watched.reading = reading;
  watched.learnt_after = last_id_;
  watched.passed_over = false;
  watched.changed_at = goes_on ? now : kLongAgo;
  const auto claim = claim_ && claim_->pair == pair ? std::exchange(claim_, std::nullopt) : std::nullopt;
  // A posted offer may be a restored one, so its names count only where this machine has just written its own.
  if (posted && !(claim && claim->request.replacement == reading.record)) return;
  for (const Side side : kSides) {
    if (reading.record && reading.record->holders.of(side) == watched.candidate.names[Index(side)])
      place_ = {pair, side};
  }
}

Instant Spare::deadline() const { return watched_.at(NextToAsk()).ask_at; }

size_t Spare::pairs_in_sight() const { return std::ranges::count(watched_, Sight::kAnswered, &Watched::sight); }

}  // namespace hitless::pair
