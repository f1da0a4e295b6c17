#include "sctp/multihoming/reply_path.h"

#include <absl/algorithm/container.h>

namespace hitless::sctp {
namespace {

bool IsFlawless(const Paths& paths, const Path& path) {
  return path.errors == 0 && path.other_losses == 0 && !path.doubted() && paths.IsUsable(path) &&
         HasWorked(paths.tcb(), path);
}

const Path& CheapestInPlaceOf(const Paths& paths, const Path& chosen, ReplyPath::Saving saving) {
  const auto will_do = [&](const Path& path) {
    return path.destination == chosen.destination && IsFlawless(paths, path);
  };
  if (saving == ReplyPath::Saving::kWithData) {
    const Path& best = paths.Best();
    return &best == &chosen || will_do(best) ? best : chosen;
  }
  if (saving == ReplyPath::Saving::kByMate && paths.IsOwn(chosen)) {
    for (const Path& path : paths.all()) {
      if (!paths.IsOwn(path) && will_do(path)) return path;
    }
  }
  return chosen;
}

}  // namespace

void ReplyPath::OnData(Paths& paths, const Incoming& incoming, bool duplicate, Instant now) {
  using enum Path::Suspicion;
  if (duplicate && incoming.may_be_a_copy()) return;
  const Tcb& tcb = paths.tcb();
  const auto local = absl::c_find(tcb.local_addresses, incoming.route.local) - tcb.local_addresses.begin();
  const Ends ends{static_cast<uint8_t>(local),
                  static_cast<uint8_t>(tcb.addresses.IndexOf(incoming.route.remote).value())};
  // A peer that we have kept waiting resends by another way. To test its paths for that would double the work.
  const bool is_our_doing = paths.are_answers_late();
  if (ends != came_ || incoming.through_mate() != came_through_mate_) {
    // The peer may have given up on the old way, or found the new one working again.
    for (Path& path : paths.all()) {
      if (ends.AreOf(path) && !incoming.may_be_a_copy())
        path.let_in_by = incoming.through_mate() ? Path::Entrance::kMate : Path::Entrance::kThisMachine;
      if (is_our_doing && path.errors == 0) continue;
      if (came_.AreOf(path) || (ends.AreOf(path) && path.errors > 0)) paths.Suspect(path, kWorthAsking);
    }
    came_ = ends;
    came_through_mate_ = incoming.through_mate();
    came_since_ = now;
  }
  if (!duplicate || is_our_doing) return;
  for (Path& path : paths.all()) {
    if (!last_taken_.AreOf(path)) continue;
    if (!path.doubted()) paths.CountOtherLosses(path);
    paths.Suspect(path, kDoubted);
  }
}

bool ReplyPath::HasShortcut(const Paths& paths, Instant now) const {
  return absl::c_any_of(paths.all(), [&](const Path& path) {
    return paths.IsOwn(path) && path.destination == came_.destination && path.errors == 0 &&
           path.answered_at > std::max(came_since_, now - paths.DestinationOf(path).rto.value());
  });
}

const Path& ReplyPath::Choose(const Paths& paths, Instant now) const {
  if (paths.steady() && !came_through_mate_ && came_.AreOf(paths.Best()) && !paths.Best().doubted())
    return paths.Best();
  const bool through_mate = came_through_mate_ && !HasShortcut(paths, now);
  const auto rank = [&](const Path& path) {
    const bool elsewhere = path.destination != came_.destination;
    return std::tuple(!paths.IsUsable(path), !paths.IsConfirmed(path), path.errors > 0, path.doubted(),
                      path.may_pass_only_heartbeats(), elsewhere, !HasWorked(paths.tcb(), path) && !came_.AreOf(path),
                      !elsewhere && paths.IsOwn(path) == through_mate, !came_.AreOf(path), paths.RankOf(path));
  };
  const Path& usual = paths.all().front();
  if (rank(usual) == decltype(rank(usual)){}) return usual;
  return *std::ranges::min_element(paths.all(), {}, rank);
}

const Path& ReplyPath::Take(const Paths& paths, Instant now, Saving saving) {
  const Path& chosen = Choose(paths, now);
  last_was_diverted_ = !came_.AreOf(chosen) && absl::c_any_of(paths.all(), [&](const Path& other) {
    return came_.AreOf(other) && (other.doubted() || other.errors > 0);
  });
  const Path& path = CheapestInPlaceOf(paths, chosen, saving);
  last_taken_ = {path.local, path.destination};
  last_stay_of_mate_ = paths.StayOfMateOn(path);
  return path;
}

bool ReplyPath::HasSecondThoughts(const Paths& paths, Instant now) const {
  // Its path may be as good as ever, since we have adopted that address, or the mate is back.
  const auto took_and_has_left = [&](const Path& path) {
    return last_taken_.AreOf(path) && paths.StayOfMateOn(path) != last_stay_of_mate_;
  };
  if (last_stay_of_mate_ != 0 && absl::c_any_of(paths.all(), took_and_has_left)) return true;
  const auto took_and_failed = [&](const Path& path) {
    return last_taken_.AreOf(path) && (path.errors > 0 || !paths.IsUsable(path));
  };
  return (last_was_diverted_ || absl::c_any_of(paths.all(), took_and_failed)) && !last_taken_.AreOf(Choose(paths, now));
}

}  // namespace hitless::sctp
