#pragma once

#include <absl/container/flat_hash_set.h>

#include "spool/file.h"

namespace hitless::spool {

// Whether the log says so of a spool of that label. The operator's word counts for any spool.
bool HasMark(const mailbox::Releases& releases, const Label& label, SpoolDigest mark);

// Tells which items of one application's spools of one lineage have been released.
class ReleaseFilter {
 public:
  ReleaseFilter() = default;
  ReleaseFilter(const mailbox::Releases& releases, const Label& label) { Update(releases, label); }

  // As a rule it costs only what has been released since the last call.
  void Update(const mailbox::Releases& releases, const Label& label);

  bool empty() const { return pieces_.empty(); }
  bool HasMessage(uint64_t tags, sctp::Tsn tsn) const;
  // Under either name: see ConsumedById.
  bool HasMessage(const sctp::AssociationInfo& association, sctp::Tsn tsn) const {
    return HasMessage(association.tags(), tsn) || HasMessage(association.id.value, tsn);
  }
  bool HasItem(SpoolDigest digest) const { return earlier_.items.contains(digest) || newest_.items.contains(digest); }
  // Of a block without fragments.
  bool Has(const mailbox::SpoolBlock& block, size_t item) const;
  // Whether it has fragments of a message that nobody has released.
  bool Awaits(const Index::Entry& entry) const {
    return entry.fragments && !HasMessage(entry.fragments->tags, entry.fragments->tsns.first);
  }
  Bytes UnreleasedEntries(const mailbox::SpoolBlock& table) const;
  mailbox::ReleasedNames NewAmong(const mailbox::ReleasedNames& names) const;

 private:
  struct Set {
    mailbox::ReleasedNames ranges;
    absl::flat_hash_set<SpoolDigest> items;  // with the marks of spools

    void Add(const mailbox::ReleasedNames& names);
  };

  bool Covers(mailbox::ReleasedNames::Range range) const;

  // The next release may replace the newest piece, so that has a set of its own.
  std::vector<mailbox::Releases::Names> pieces_;
  Set earlier_;
  Set newest_;
};

}  // namespace hitless::spool
