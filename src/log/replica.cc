#include "log/replica.h"

#include "base/codec.h"
#include "base/overloaded.h"
#include "log/range.h"
#include "sctp/containers/prefetch.h"

namespace hitless::log {
namespace {

constexpr uint8_t kFirstMailboxType = 64;

template <typename Fact>
bool DecodeAndApply(const RawRecord& raw, auto& store) {
  return VisitRecord<Fact>(raw, [&]<typename T>(T&& fact) { return store.Apply(std::forward<T>(fact)); });
}

}  // namespace

// Whatever another fact begins with is merely a useless hint.
void Replica::ExpectNext(ByteView facts) const {
  absl::InlinedVector<AssociationId, sctp::kLookAhead> ids;
  for (std::optional<RawRecord> raw; ids.size() < sctp::kLookAhead && (raw = TakeRecord(facts));) {
    ids.push_back(SubjectOf(*raw));
  }
  associations.table().Expect(ids);
}

size_t Replica::standing_bytes() const {
  size_t bytes = mailboxes.table_bytes();
  for (const auto& [name, mailbox] : mailboxes.mailboxes())
    bytes += mailbox.checkpoints().bytes() + mailbox.parked_bytes();
  return bytes;
}

bool Replica::Apply(const FormatRaised& fact) {
  if (fact.format > kLatestFormat) return false;
  format = std::max(format, fact.format);
  return true;
}

bool Replica::Apply(ByteView facts, EarlierCopies earlier) {
  for (size_t count = 0; !facts.empty(); ++count) {
    if (count % sctp::kLookAhead == 0) ExpectNext(facts);
    const auto raw = TakeRecord(facts);
    if (!raw || !Apply(*raw, earlier)) return false;
  }
  return IsConsistent();
}

bool Replica::IsConsistent() const {
  return !whole || (associations.founded() && !associations.lacks_sends() && !mailboxes.lacks_deliveries());
}

bool Replica::Apply(const RawRecord& fact, EarlierCopies earlier) {
  if (fact.type < kFirstMailboxType) return DecodeAndApply<sctp::Fact>(fact, associations);
  if (!whole) {
    if (const auto changed = DecodeRecordAs<mailbox::TableChanged>(fact)) deletions.Note(*changed);
  }
  if (fact.type < SnapshotEnded::kType) return DecodeAndApply<mailbox::Fact>(fact, mailboxes);
  using Own = std::variant<PartBegun, SnapshotEnded, FormatRaised, ReleasesRestated, OrphansRestated, RangeReused>;
  return VisitRecord<Own>(fact, Overloaded{[](PartBegun) { return true; },
                                           [&](SnapshotEnded ended) {
                                             for (auto& orphans : ended.orphans)
                                               restated_orphans.Add(std::move(orphans));
                                             associations.RestateOrphans(std::exchange(restated_orphans, {}));
                                             mailboxes.RestateReleases(std::move(ended.releases));
                                             for (const auto& [name, counters] : ended.named_counters)
                                               ended.counters.peers.push_back({name, {}, counters});
                                             if (!associations.Apply(ended.counters)) return false;
                                             whole = true;
                                             deletions = {};
                                             return true;
                                           },
                                           [&](FormatRaised raised) { return Apply(raised); },
                                           [&](ReleasesRestated restated) {
                                             mailboxes.RestateReleases(std::move(restated.releases));
                                             return true;
                                           },
                                           [&](OrphansRestated restated) {
                                             if (restated.is_first) restated_orphans = {};
                                             restated_orphans.Add(std::move(restated.orphans));
                                             return true;
                                           },
                                           [&](const RangeReused& reused) {
                                             return reused.range.copy < earlier.size() &&
                                                    MoveRange(reused, *earlier[reused.range.copy], *this);
                                           }});
}

}  // namespace hitless::log
