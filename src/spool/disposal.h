#pragma once

#include "spool/collection.h"
#include "spool/release_filter.h"

namespace hitless::spool {

// Carries out on one machine what the log says has been released. It moves the cursors, and removes each spool that has
// been read to its end.
//
// A WAL that was put back can leave a message's fragments in two copies, and the second may turn up much later. So a
// spool's fragments outlast it, in a leftover, until their message has been released.
class Disposal {
 public:
  Disposal(Collection& collection, EventLog& log) : collection_(collection), log_(log) {}

  const mailbox::Releases& releases() const { return *releases_; }
  const ReleaseFilter& FilterOf(const Label& label);  // good until the next OnReleases or Step
  void OnReleases(std::shared_ptr<const mailbox::Releases> releases);
  // Another machine has learnt so from the log, or from its operator.
  void OnFinished(SpoolDigest edition);
  bool IsFinished(const Label& label, SpoolDigest edition) const;
  // After any of those, and after any change to the collection.
  void Step();
  // It spares those of the applications that have spools `unread`.
  void LimitLeftovers(const Custody& custody, const std::set<std::string>& unread);

 private:
  bool IsSpent(const Spool& spool);
  void AdvanceCursor(Spool& spool);
  bool KeepFragments(Spool& spool);  // false if it must be tried again

  Collection& collection_;
  EventLog& log_;
  std::shared_ptr<const mailbox::Releases> releases_ = std::make_shared<mailbox::Releases>();
  // By application and lineage. One that has not been asked for between two versions of the releases is dropped.
  using Filters = std::map<std::pair<std::string, uint64_t>, ReleaseFilter>;
  Filters filters_;
  Filters outdated_filters_;
  std::set<SpoolDigest> finished_;  // beside those in the log
  std::set<uint64_t> advanced_;     // the serials of the spools whose cursors are up to date
};

}  // namespace hitless::spool
