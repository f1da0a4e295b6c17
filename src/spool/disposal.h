#pragma once

#include "spool/collection.h"
#include "spool/release_filter.h"

namespace hitless::spool {

// Carries out on one machine what the log says has been released. It moves the cursors, and removes each spool that has
// been read to its end, or that a seal shows to have nothing more.
//
// A file that goes before the log which says so is saved would count as lost after a power cut. Only the primary knows
// when that is, so the other machines remove a spool on its word.
class Disposal {
 public:
  Disposal(Collection& collection, EventLog& log) : collection_(collection), log_(log) {}

  const mailbox::Releases& releases() const { return *releases_; }
  const ReleaseFilter& FilterOf(const Label& label);  // good until the next OnReleases or Step
  void OnReleases(std::shared_ptr<const mailbox::Releases> releases);
  void OnSaved() { are_saved_ = true; }
  // Another machine has learnt so from the log, or from its operator.
  void OnFinished(SpoolDigest edition);
  bool IsFinished(const Label& label, SpoolDigest edition) const;
  bool WasRead(const std::string& application, const Lineage& lineage, SpoolId id) const;  // or removed
  bool IsSure(SpoolDigest edition) const;      // of one that is finished: no failure can undo that
  bool WasRemoved(SpoolDigest edition) const;  // by an operator
  // After any of those, and after any change to the collection.
  void Step();
  // Its lineage was sealed without it, and it may have what the application was never given. It is kept for an
  // operator.
  bool IsLate(const Index& index) const;

 private:
  bool WasReadWhole(const std::string& application, const mailbox::Seal& seal) const;
  bool IsSpent(const Index& index) const;
  bool SaveFragments(Spool& spool);
  void AdvanceCursor(Spool& spool);

  Collection& collection_;
  EventLog& log_;
  std::shared_ptr<const mailbox::Releases> releases_ = std::make_shared<mailbox::Releases>();
  bool are_saved_ = false;
  // By application and lineage. One that has not been asked for between two versions of the releases is dropped.
  using Filters = std::map<std::pair<std::string, uint64_t>, ReleaseFilter>;
  Filters filters_;
  Filters outdated_filters_;
  std::set<SpoolDigest> finished_;  // beside those in the log
  std::set<uint64_t> advanced_;     // the serials of the spools whose cursors are up to date
};

}  // namespace hitless::spool
