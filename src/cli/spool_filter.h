#pragma once

#include "host/admin/client.h"
#include "host/config/config.h"
#include "spool/release_filter.h"
#include "spool/selection.h"

// An export leaves out of a spool what the application would not get from it either.
namespace hitless::cli {

std::optional<std::vector<mailbox::Seal>> AskForSeals(const host::AdminClient& gateway);
// Whether its messages do. A copy that lacks the oldest messages follows one that has them.
bool ComesBefore(const spool::Index& one, const spool::Index& other);

// Tells which items of one spool have been dealt with.
class SpoolFilter {
 public:
  // `last_state` has all that the lineage held at its end, if this spool is an older copy.
  SpoolFilter(spool::ReleaseFilter released, std::optional<spool::ReleaseFilter> last_state,
              mailbox::ReleasedNames consumed_by_id)
      : released_(std::move(released)),
        last_state_(std::move(last_state)),
        consumed_by_id_(std::move(consumed_by_id)) {}

  // Of a block without fragments.
  bool LeavesOut(const mailbox::SpoolBlock& block, size_t item) const;
  bool LeavesOutFragments(const mailbox::SpoolBlock& block) const;
  bool is_of_older_copy() const { return last_state_.has_value(); }

 private:
  spool::ReleaseFilter released_;
  std::optional<spool::ReleaseFilter> last_state_;
  mailbox::ReleasedNames consumed_by_id_;  // see spool::ConsumedById
};

// What the running gateway and this disk's other spools know of a spool's items.
class SpoolFilters {
 public:
  // `spools` are all that the folder has, the oldest first.
  SpoolFilters(const host::Config& config, spool::Folder& folder, std::vector<spool::Index> spools);

  // Otherwise the releases of the present lineage are not known.
  bool has_gateway_answered() const { return has_gateway_answered_; }
  SpoolFilter For(const spool::Index& index) const;
  // Whether a later copy may be elsewhere, and so the application may have consumed what `For` lets pass.
  bool MayBeStale(const spool::Index& index) const;

 private:
  // As the application's reading would choose among this disk's copies of that spool.
  spool::Selection SelectAmongCopiesOf(const spool::Index& index) const;
  const spool::Index* LatestAfter(const spool::Index& older) const;
  std::optional<spool::ReleaseFilter> LastStateAfter(const spool::Index& older) const;

  spool::Folder& folder_;
  std::vector<spool::Spool> spools_;
  std::vector<mailbox::Seal> seals_;
  mailbox::Releases releases_;
  bool has_gateway_answered_ = false;
};

}  // namespace hitless::cli
