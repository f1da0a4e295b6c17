#pragma once

#include "mailbox/fragment_joiner.h"
#include "spool/file.h"

namespace hitless::cli {

// Completes the fragments of one spool with those that the folder's other spools have of the same messages.
class SpoolJoining {
 public:
  SpoolJoining(spool::Folder& folder, std::span<const spool::Index> spools, const spool::Label& label);

  // Of a block with fragments: their message, if all of it is somewhere. It is for one pass over that spool.
  std::optional<mailbox::SpooledMessage> Join(const mailbox::SpoolBlock& block);
  // Whether Join has given the message of those fragments.
  bool HasGiven(const mailbox::SpoolBlock& block) const {
    return given_.HasMessage(block.association.tags(), block.fragments.front().tsn);
  }

 private:
  spool::Folder& folder_;
  Lineage lineage_;
  std::multimap<uint64_t, std::pair<spool::SpoolId, uint64_t>> unread_;  // the files and offsets, by tags
  mailbox::FragmentJoiner joiner_;
  mailbox::ReleasedNames given_;
};

}  // namespace hitless::cli
