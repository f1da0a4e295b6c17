#include "core/spool_source.h"

namespace hitless::client {

SpoolSource::SpoolSource(Link& link, frame::SpoolHandle handle)
    : link_(&link), connection_(link.connection()), handle_(handle) {
  AppendRecord(link.output(), frame::OpenSpool{handle});
}

void SpoolSource::On(const frame::SpoolOpened& opened) {
  opened_ = opened;
  damaged_ = opened.damaged;
  next_block_ = opened.cursor.block;
}

void SpoolSource::On(const frame::SpoolBlocks& blocks) {
  if (!std::exchange(fetching_, false)) return;
  if (!blocks.blocks.empty() && blocks.blocks.front().number == opened_->cursor.block) item_ = opened_->cursor.item;
  blocks_.insert(blocks_.end(), blocks.blocks.begin(), blocks.blocks.end());
  last_fetched_ = blocks.blocks.size();
  next_block_ = blocks.next;
  damaged_ = blocks.damaged;
  DropSpentBlocks();
}

void SpoolSource::On(const frame::SpoolReleased& released) {
  recorded_ = released.before;
  has_recorded_ = answer_counts_;
}

// One answer ahead of the application.
bool SpoolSource::wants_blocks() const {
  return wanted_ && !fetching_ && next_block_ <= opened_->blocks && blocks_.size() <= last_fetched_;
}

void SpoolSource::Flush(std::span<const SpoolSource> all) {
  if (!connected()) return;
  if (wants_blocks()) {
    ++unanswered_;
    fetching_ = true;
    AppendRecord(link_->output(), frame::ReadSpool{handle_, next_block_});
  }
  if (wants_release()) {
    ++unanswered_;
    requested_ = to_request();
    answer_counts_ = true;
    frame::ReleaseSpool release{handle_, *requested_, keeps_fragments_};
    for (const SpoolSource& other : all) {
      if (&other != this && other.due_) release.companions.push_back({other.id(), *other.due_});
    }
    AppendRecord(link_->output(), release);
  }
}

std::optional<mailbox::SpoolPlace> SpoolSource::ShortOfRemoval() const {
  if (!due_) return std::nullopt;
  return std::min(*due_, {.block = opened_->blocks, .item = UINT32_MAX});
}

void SpoolSource::SkipReleased(const SpoolSource& other) {
  if (opened_->epoch == Epoch{}) return;  // A leftover's blocks have new numbers, and it is always read in full.
  for (const mailbox::SpoolCursor& cursor : other.opened_->companions) {
    if (cursor.id == id()) opened_->cursor = std::max(opened_->cursor, cursor.before);
  }
  next_block_ = opened_->cursor.block;
}

bool SpoolSource::HasItem() {
  wanted_ = true;
  return !blocks_.empty();
}

SpoolSource::Key SpoolSource::key() const {
  const uint64_t tags = association().tags();
  if (!checkpoint().empty()) return {tags, Kind::kCheckpoint, 0};
  if (fragments()) return {tags, Kind::kMessage, fragments()->fragments.front().tsn.value};
  if (message()) return {tags, Kind::kMessage, message()->tsns.first.value};
  return {tags, Kind::kSend, send().number.value};
}

const mailbox::SpooledMessage* SpoolSource::message() const {
  const auto& messages = blocks_.front().messages;
  return item_ < messages.size() ? &messages[item_] : nullptr;
}

void SpoolSource::Pop() {
  ++item_;
  DropSpentBlocks();
}

void SpoolSource::DropSpentBlocks() {
  for (; !blocks_.empty() && item_ >= blocks_.front().size(); item_ = 0) blocks_.pop_front();
}

mailbox::SpoolPlace SpoolSource::place() const {
  return std::max(opened_->cursor, {blocks_.empty() ? next_block_ : blocks_.front().number, item_});
}

}  // namespace hitless::client
