#include "health/application_check.h"

namespace hitless::health {

void ApplicationCheck::Step(const mailbox::Store& mailboxes, bool reads_input) {
  RenewRoster(mailboxes);
  if (reads_input) names_.clear();
  names_.merge(server_.NamesHeardSince(context_.watch.now() - context_.config.pair.application_silence()));
  told_ = roster_.Tell(names_);

  const pair::HeardApplications& mate_told = context_.mate.node_status().fitness.applications;
  const bool is_shared = mate_told.roster == roster_.digest();
  const uint64_t shared_roster = is_shared ? roster_.digest() : 0;
  // The bits then mean something else, which must not give an application that is missed more time.
  if (std::exchange(shared_roster_, shared_roster) != shared_roster) {
    for (Audience& audience : audiences_) {
      if (audience.misses_application()) audience.Distrust();
    }
  }
  const Side self = context_.config.pair.side;
  const pair::ApplicationSet ours = roster_.Read(told_, is_shared);
  const auto mates = context_.mate.alive() ? std::optional(roster_.Read(mate_told, is_shared)) : std::nullopt;
  audiences_[Index(self)].Step(ours, mates);
  if (mates) audiences_[Index(Other(self))].Step(*mates, ours);
  heard_by_standby_alone_ = (ours ^ mates.value_or(ours)) & (context_.membership.primary() ? ~ours : ours);
  CountAbsences(mates, is_shared, reads_input);
}

// The application may be on the other machine, or behind the management network. So its silence counts only while the
// mate is heard there, and this node is awake and reads.
void ApplicationCheck::CountAbsences(const std::optional<pair::ApplicationSet>& mates, bool is_shared,
                                     bool reads_input) {
  constexpr Duration kCountEvery = 100ms;
  if (context_.watch.AwakeSince(counted_at_) < kCountEvery) return;
  const Duration step = context_.watch.AwakeSince(std::exchange(counted_at_, context_.watch.awake()));
  std::set<std::string> unheard;
  for (const std::string& name : known_) {
    if (names_.contains(name)) continue;
    if (!mates || (roster_.Read(roster_.Tell({name}), is_shared) & ~*mates).any()) unheard.insert(name);
  }
  const bool is_mate_heard = context_.config.pair.single || context_.mate.WorksBothWays(pair::Network::kManagement);
  server_.CountAbsences(unheard, reads_input && is_mate_heard ? step : 0s);
}

// An application that the configuration no longer names keeps its associations, and so its mailbox.
void ApplicationCheck::RenewRoster(const mailbox::Store& mailboxes) {
  constexpr Duration kRenewEvery = 200ms;
  if (context_.watch.AwakeSince(renewed_at_) < kRenewEvery) return;
  renewed_at_ = context_.watch.awake();
  known_ = context_.config.sctp.Applications();
  for (const auto& [name, mailbox] : mailboxes.mailboxes()) known_.insert(name);
  roster_ = pair::Roster(known_);
}

pair::Finding ApplicationCheck::FindingOf(Side side) const {
  using enum pair::Result;
  const pair::Result otherwise = roster_.is_complete() ? kPassed : kUntested;
  return {audiences_[Index(side)].misses_application() ? kFailed : otherwise, 0s,
          context_.config.pair.application_silence() + Audience::kTimeToConnect};
}

}  // namespace hitless::health
