// What follows from a node's role: whether it may speak, how sure it is of that role, and what it tells its mate.

#include "pair/membership.h"

namespace hitless::pair {

Incarnation Membership::standby_waited_for() const {
  const bool waits = primary() && is_named_primary() && record()->standby &&
                     primary()->gating_mate() == record()->standby->incarnation;
  return waits ? record()->standby->incarnation : Incarnation{};
}

bool Membership::GrantsLease() const {
  // A follower that stutters is fenced, so that the peers leave its address as they would a dead one.
  if (role() == Role::kPrimary) return !context_.mate.stutters();
  return is_following() && !is_named_primary() && !SuspectsPrimary();
}

Instant Membership::fence() const {
  const Mate::Lease& lease = context_.mate.lease_held();
  const auto leased_by = [&](Incarnation grantor) {
    return lease.grantor == grantor && lease.epoch == term_.epoch ? lease.until : kLongAgo;
  };
  if (primary()) {
    if (primary()->gating_mate()) return leased_by(*primary()->gating_mate());
    return awakening_.in_doubt() ? kLongAgo : context_.watch.now() + kLoneLease;
  }
  if (keeps_quiet() || !is_following()) return kLongAgo;
  return leased_by(term_.primary.incarnation);
}

bool Membership::may_leave() const {
  return is_displaced() && joining() && !joining()->remains && context_.arbiter.HasConfirmedSince(joining()->joined_at);
}

Instant Membership::confirmed_at() const {
  if (context_.config.single) return kNever;
  const Mate::Lease& lease = context_.mate.lease_held();
  const bool from_standby =
      record()->standby && lease.grantor == record()->standby->incarnation && lease.epoch == term_.epoch;
  return std::max(context_.arbiter.confirmed_at(), from_standby ? lease.from : kLongAgo);
}

Instant Membership::unrivalled_until() const {
  if (!record() || record()->knocked) return kLongAgo;
  return context_.config.single ? kNever : confirmed_at() + context_.config.knock_timeout();
}

bool Membership::is_followed() const {
  const NodeStatus& said = context_.mate.node_status();
  return context_.mate.HasAnsweredSince(kLongAgo) && (said.role == Role::kCatchingUp || said.role == Role::kStandby) &&
         said.reading.record && said.reading.record->lineage == term_.lineage;
}

std::optional<std::string> Membership::WhyOutOfSync(bool linked) const {
  if (context_.mate.is_too_old()) return Mate::kTooOld;
  if (auto why = primary() ? primary()->WhyUnprotected() : WhyFollowerIsOutOfSync(linked)) return why;
  // Either machine would be safe, but one that restarted would ask the other arbiter.
  const bool moves = arbiter_move_.awaits_mate() || context_.mate.node_status().other_store != 0;
  return moves ? std::optional("the two machines have been given different arbiters") : std::nullopt;
}

std::optional<std::string> Membership::WhyFollowerIsOutOfSync(bool linked) const {
  if (intent_ != Intent::kStaying) return "this node is stopping";
  if (role() == Role::kCatchingUp) return "this node is catching up";
  if (role() == Role::kStandby && !linked) return "the primary cannot be reached over the link";
  if (const char* const why = context_.arbiter.WhyLost()) return why;
  if (role() == Role::kJoining && arbiter_move_.must_hear_mate())
    return "this node begins nothing until it has heard its mate, which may be asking another arbiter (if the mate "
           "is gone for good, create `begin-alone` in `state_dir`, and restart)";
  if (record() ? search_.hears_primary_of_other_key() && !context_.mate.alive() : search_.hears_other_key())
    return "another machine of the pair has a `key_file` that this one lacks";
  if (tenure_.is_contested()) return "another machine serves this side";
  if (role() == Role::kJoining) return "this node is waiting to hear from its mate";

  const NodeStatus& mate = context_.mate.node_status();
  if (!context_.mate.alive()) return Describe(Trouble::kSilent);
  if (mate.arbiter_lost) return "the primary cannot use the arbiter";
  if (in_failsafe_mode()) return "the standby is in failsafe mode";
  if (mate.doubts_standby) return "the primary is in doubt about this node";
  return std::nullopt;
}

NodeStatus Membership::node_status() const {
  return {.member = self(),
          .machine = context_.config.machine,
          .role = role(),
          .reading = context_.arbiter.reading(),
          .hears = {context_.mate.Hears(Network::kLink), context_.mate.Hears(Network::kManagement)},
          .lease = GrantsLease() ? context_.mate.lease_to_grant() : 0s,
          .arbiter_lost = context_.arbiter.lost(),
          .arbiter_was_reset = context_.arbiter.after_reset().has_value(),
          .failsafe_on = in_failsafe_mode() ? record()->edition() : failsafe_.on(),
          .stuck = primary() && primary()->stuck(),
          .lacks_peers = primary() && witnesses_.fail_us() && witnesses_.lacks_peers(),
          .speaks = fence() > context_.watch.now(),
          .log_avoids = primary() ? primary()->log_avoids() : std::nullopt,
          .failsafe_through = failsafe_.through(),
          .doubts_standby = primary() && primary()->doubts_standby(),
          .other_store = arbiter_move_.other_store(),
          .vote = joining() && record() ? VoteOf(progress_, joining()->remains, *record()) : std::nullopt,
          .latest_epoch = successors_.latest_epoch()};
}

Instant Membership::deadline() const {
  const bool waiting =
      role() == Role::kStandby && is_named_primary() && context_.mate.lease_granted_until() > context_.watch.now();
  return waiting ? context_.mate.lease_granted_until() : witnesses_.deadline();
}

}  // namespace hitless::pair
