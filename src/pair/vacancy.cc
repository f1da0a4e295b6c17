#include "pair/vacancy.h"

#include <fmt/core.h>

#include "base/assert.h"

namespace hitless::pair {
namespace {

constexpr Duration kHandBackTimeout = 10 * kAddressMove;
constexpr int kPollsUntilUnclaimed = 4;  // A spare needs one to see the offer, and one more to see that we live.

}  // namespace

Vacancy::Vacancy(const Context& context, const Search& search)
    : context_(context), search_(search), known_(holders()), known_since_(context.watch.awake()) {}

void Vacancy::Step() {
  if (known_ != holders()) {
    Announce(std::exchange(known_, holders()));
    known_since_ = context_.watch.awake();
    unclaimed_reported_ = false;
  }
  const bool overdue = context_.watch.AwakeSince(known_since_) > kPollsUntilUnclaimed * context_.config.arbiter_poll;
  if (known_.vacant && overdue && !context_.arbiter.lost() && !std::exchange(unclaimed_reported_, true)) {
    context_.log.Write(Severity::kAlarm, "no_spare",
                       "No spare has claimed the mate's side. The pair stays unprotected.");
  }
  if (handing_back() &&
      (known_.of(side()).empty() || context_.watch.AwakeSince(*hand_back_asked_at_) > kHandBackTimeout)) {
    hand_back_asked_at_.reset();
  }
}

void Vacancy::Announce(const Holders& former) {
  const MachineName& holder = known_.of(side());
  if (holder != former.of(side())) {
    context_.log.Write(Severity::kWarning, "side_changed_hands",
                       fmt::format("The mate's side now belongs to {}.", holder.empty() ? "its own machine" : holder));
  } else if (known_.vacant) {
    context_.log.Write(Severity::kWarning, "side_vacant", "The mate has long been silent. A spare may claim its side.");
  }
}

void Vacancy::Amend(Record& desired) const {
  HITLESS_ASSERT(desired.holders == known_);
  const Duration limit = context_.config.vacant_after;
  // Each holder has that long to make itself heard.
  const bool had_its_time = known_.vacant || context_.watch.AwakeSince(known_since_) >= limit;
  // We vouch for a standby for as long as we see it in the record.
  const bool has_no_tenure =
      !desired.standby && !context_.arbiter.record()->standby && context_.watch.now() >= search_.vouched_at() + limit;
  desired.holders.vacant = context_.config.has_spares() && has_no_tenure && had_its_time && !context_.mate.alive() &&
                           context_.mate.silence() >= limit;
  desired.holders.needed = {context_.mate.needed_format()};
  if (drops_holder() && !desired.standby) {
    desired.holders.names[Index(side())].clear();
    desired.holders.vacant = false;
  }
}

// A holder that lives gives up on a silent primary after `cold_start_after`, and has had as long again to write so. The
// spare that takes the offer changes the store, so it has the same time before another is called.
bool Vacancy::IsForgotten() const {
  const Config& config = context_.config;
  const Duration quiet = std::min(context_.mate.silence(), context_.arbiter.stray_unchanged_for());
  return config.has_spares() && quiet >= 2 * config.cold_start_after;
}

std::optional<std::string> Vacancy::RequestHandBack(FormatLevel known) {
  if (known < context_.mate.needed_format()) return "the pair has been upgraded, and this machine's gateway has not";
  if (holders().of(side()).empty()) return "no spare holds that side";
  if (context_.arbiter.lost()) return "the arbiter cannot be reached";
  if (!handing_back()) hand_back_asked_at_ = context_.watch.awake();
  return std::nullopt;
}

bool Vacancy::drops_holder() const {
  return handing_back() && context_.watch.AwakeSince(*hand_back_asked_at_) >= kAddressMove;
}

}  // namespace hitless::pair
