#include "spool/selection.h"

#include "spool/notices.h"

namespace hitless::spool {
namespace {

uint64_t Total(const mailbox::SpoolCount& count) { return count.messages + count.sends; }

auto Recency(const Spool* spool) {
  const Head& head = HeadOf(*spool);
  return std::tuple(spool->index.label.epoch, head.summary.last_request, !head.is_salvaged, head.summary.last,
                    head.summary.committed, head.summary.exact, head.index, spool->index.label.blocks);
}

// Versions up to 2.0.0 noted no index, and a WAL that they resumed may have been an old one. So only an exact copy of
// theirs is known to be the latest.
bool Supersedes(const Spool& whole, const Spool& other) {
  const Head &head = HeadOf(whole), &others = HeadOf(other);
  if (IsNotice(other.index.label)) return false;
  if (head.summary.exact) return true;
  if (head.index == 0 || other.index.is_leftover()) return false;
  if (!other.index.head) return other.index.label.epoch < whole.index.label.epoch;
  if (others.branch != head.branch) return false;
  if (!others.is_salvaged && others.index == 0) return other.index.label.epoch < whole.index.label.epoch;
  // What a WAL had behind a flaw may go on beyond all that can be read of it.
  const bool has_known_end = !others.is_salvaged || (others.loss_ends_at && others.index != 0);
  return has_known_end && other.index.stamp() <= whole.index.stamp();
}

// Whether it stems from a WAL that has lost something, which no whole copy of the same history makes up for.
bool LacksWhatNoneHas(const Spool& spool, const Spool* whole) {
  const Head& head = HeadOf(spool);
  if (!head.has_lost_some() || !head.loss_ends_at || whole == nullptr) return head.has_lost_some();
  return HeadOf(*whole).branch != head.branch ||
         whole->index.stamp() < LogStamp{spool.index.label.epoch, *head.loss_ends_at};
}

// A partial copy lacks some of what the log had before its snapshot, so other copies must have all of that which was
// revealed. One of version 2 does not say how much that is, but only which deliveries it lacks.
bool HasGap(std::span<const Spool* const> latest_first) {
  const Head& latest = HeadOf(*latest_first.front());
  const LogStamp revealed = latest.revealed();
  if (!latest.is_partial || latest.is_salvaged) return false;
  if (revealed == LogStamp{} && latest.lacks_through == mailbox::DeliveryNumber{}) return false;
  for (size_t next = 1; next < latest_first.size(); ++next) {
    const Head& head = HeadOf(*latest_first[next]);
    if (head.has_lost_some()) return false;
    if (revealed == LogStamp{} && !head.is_partial && head.summary.last >= latest.lacks_through) return false;
    if (revealed != LogStamp{} && !head.is_salvaged && latest_first[next]->index.stamp() >= revealed &&
        !HasGap(latest_first.subspan(next)))
      return false;
  }
  return true;
}

}  // namespace

const Head& HeadOf(const Spool& spool) {
  static const Head kNone;
  return spool.index.head ? *spool.index.head : kNone;
}

Selection::Selection(std::vector<const Spool*> spools) {
  std::ranges::stable_sort(spools, std::greater(), Recency);
  const auto rank = [](const Spool* spool) { return std::pair(HeadOf(*spool).summary.exact, spool->index.stamp()); };
  for (const Spool* spool : spools) {
    // A WAL that was put back can pass for the last state, but not beside a copy that has got further.
    const bool may_be_latest = !HeadOf(*spool).summary.exact || spool == spools.front();
    if (spool->index.is_whole() && may_be_latest && (whole == nullptr || rank(spool) > rank(whole))) whole = spool;
  }
  for (const Spool* spool : spools) {
    const bool is_superseded = whole != nullptr && spool != whole && Supersedes(*whole, *spool);
    (is_superseded ? superseded : given).push_back(spool);
    if (is_superseded) continue;
    reach = std::max(reach, spool->index.stamp());
    is_damaged = is_damaged || spool->index.is_damaged() || LacksWhatNoneHas(*spool, whole);
  }
  is_damaged = is_damaged || (!given.empty() && HasGap(given));
}

bool Selection::Reaches(LogStamp place) const {
  if (whole == nullptr) return place == LogStamp{};
  return HeadOf(*whole).summary.exact || HeadOf(*whole).index == 0 || reach >= place;
}

const Origin* Selection::FinalCommits() const {
  if (whole == nullptr || !HeadOf(*whole).origin || reach.epoch > whole->index.label.epoch) return nullptr;
  return &*HeadOf(*whole).origin;
}

mailbox::ReleasedNames Selection::ConsumedInPartialCopies() const {
  mailbox::ReleasedNames names;
  for (const Spool* spool : given) {
    const std::optional<Origin>& origin = HeadOf(*spool).origin;
    if (!origin) continue;
    names.AddAll(origin->consumed_by_id.revealed);
    const LogStamp stamp = spool->index.stamp();
    const auto had_all_of_it = [&](const Spool* successor) {
      const LogStamp from = HeadOf(*successor).went_on_from;
      return from.epoch == stamp.epoch && from >= stamp;
    };
    if (stamp.epoch == reach.epoch || std::ranges::any_of(given, had_all_of_it))
      names.AddAll(origin->consumed_by_id.latest);
  }
  return names;
}

bool Selection::IsEmpty() const {
  // One leftover makes no message.
  if (given.size() == 1 && given.front()->index.is_leftover()) return true;
  const Origin* const origin = FinalCommits();
  return !is_damaged && std::ranges::all_of(given, [&](const Spool* spool) {
    const auto has_no_items = [](const auto& entry) { return Total(entry.second.count) == 0; };
    const uint64_t committed = spool == whole && origin != nullptr ? Total(origin->last_committed_count) : 0;
    return HeadOf(*spool).summary.checkpoint.empty() && std::ranges::none_of(spool->index.blocks, has_no_items) &&
           Total(spool->index.Unreleased()) <= committed;
  });
}

}  // namespace hitless::spool
