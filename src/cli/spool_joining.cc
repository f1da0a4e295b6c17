#include "cli/spool_joining.h"

namespace hitless::cli {

SpoolJoining::SpoolJoining(spool::Folder& folder, std::span<const spool::Index> spools, const spool::Label& label)
    : folder_(folder), lineage_(label.lineage) {
  for (const spool::Index& index : spools) {
    if (index.label.lineage != label.lineage || index.label.application != label.application) continue;
    for (const auto& [number, entry] : index.blocks) {
      if (entry.fragments) unread_.emplace(entry.fragments->tags, std::pair(index.label.id, entry.offset));
    }
  }
}

std::optional<mailbox::SpooledMessage> SpoolJoining::Join(const mailbox::SpoolBlock& block) {
  const uint64_t tags = block.association.tags();
  while (const auto place = unread_.extract(tags)) {
    const auto [id, offset] = place.mapped();
    if (const auto other = spool::ReadBlock(folder_, id, offset)) joiner_.Add(lineage_, *other);
  }
  std::optional<mailbox::SpooledMessage> message = joiner_.Add(lineage_, block);
  if (message) given_.AddMessage(tags, message->tsns);
  return message;
}

}  // namespace hitless::cli
