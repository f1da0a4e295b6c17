#include "node/replica.h"

#include "base/codec.h"
#include "node/range.h"
#include "sctp/containers/prefetch.h"

namespace hitless::node {
namespace {

constexpr uint8_t kFirstMailboxType = 64;

template <typename Fact>
bool DecodeAndApply(const RawRecord& raw, auto& store) {
  return VisitRecord<Fact>(raw, [&]<typename T>(T&& fact) { return store.Apply(std::forward<T>(fact)); });
}

}  // namespace

// The facts of messages begin with their association's id. Whatever another begins with is merely a useless hint.
void Replica::ExpectNext(ByteView facts) const {
  absl::InlinedVector<AssociationId, sctp::kLookAhead> ids;
  for (std::optional<RawRecord> raw; ids.size() < sctp::kLookAhead && (raw = TakeRecord(facts));) {
    Decoder{raw->fields}(ids.emplace_back());
  }
  associations.table().Expect(ids);
}

size_t Replica::standing_bytes() const {
  size_t bytes = mailboxes.table_bytes();
  for (const auto& [name, mailbox] : mailboxes.mailboxes()) bytes += mailbox.checkpoints().bytes();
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
    if (!raw) return false;
    if (!whole) {
      if (const auto changed = DecodeRecordAs<mailbox::TableChanged>(*raw)) deletions.Note(*changed);
    }
    if (raw->type == SnapshotEnded::kType) {
      auto ended = DecodeRecordAs<SnapshotEnded>(*raw);
      if (!ended) return false;
      for (sctp::Orphans::OfAssociation& orphans : ended->orphans) restated_orphans.Add(std::move(orphans));
      associations.RestateOrphans(std::exchange(restated_orphans, {}));
      mailboxes.RestateReleases(std::move(ended->releases));
      for (const auto& [name, counters] : ended->named_counters) ended->counters.peers.push_back({name, {}, counters});
      if (!associations.Apply(ended->counters)) return false;
      whole = true;
      deletions = {};
    } else if (raw->type == FormatRaised::kType) {
      const auto raised = DecodeRecordAs<FormatRaised>(*raw);
      if (!raised || !Apply(*raised)) return false;
    } else if (raw->type == ReleasesRestated::kType) {
      auto restated = DecodeRecordAs<ReleasesRestated>(*raw);
      if (!restated) return false;
      mailboxes.RestateReleases(std::move(restated->releases));
    } else if (raw->type == OrphansRestated::kType) {
      auto restated = DecodeRecordAs<OrphansRestated>(*raw);
      if (!restated) return false;
      if (restated->is_first) restated_orphans = {};
      restated_orphans.Add(std::move(restated->orphans));
    } else if (raw->type == RangeReused::kType) {
      const auto reused = DecodeRecordAs<RangeReused>(*raw);
      if (!reused || reused->range.copy >= earlier.size()) return false;
      if (!MoveRange(*reused, *earlier[reused->range.copy], *this)) return false;
    } else if (!(raw->type < kFirstMailboxType ? DecodeAndApply<sctp::Fact>(*raw, associations)
                                               : DecodeAndApply<mailbox::Fact>(*raw, mailboxes))) {
      return false;
    }
  }
  const bool complete = associations.founded() && !associations.lacks_sends() && !mailboxes.lacks_deliveries();
  return complete || !whole;
}

}  // namespace hitless::node
