#include "application/share.h"

#include <cstring>

namespace hitless::drill {

Share::Share(const Directory& directory, const client::Resumed& resumed)
    : directory_(directory), checkpoints_(directory.size()) {
  for (const client::Up& up : resumed.associations) {
    const uint32_t index = directory.IndexOf(up.association);
    if (index == peer::kEveryAssociation || up.checkpoint.empty()) continue;
    if (up.checkpoint.size() != sizeof(Checkpoint)) {
      throw std::runtime_error("an association's checkpoint is not one that this program wrote");
    }
    std::memcpy(&checkpoints_[index], up.checkpoint.data(), sizeof(Checkpoint));
  }
}

Outbox::Position Share::FindFirstPosition() const {
  std::optional<Outbox::Position> first;
  for (uint32_t index = 0; index < checkpoints_.size(); ++index) {
    if (directory_.OpenAt(index) != 0) first = std::min(first.value_or(UINT32_MAX), checkpoints_[index].next);
  }
  return first.value_or(0);
}

bool Share::Plays(const peer::Entry& message, Outbox::Position position, int64_t origin_ns) const {
  const Checkpoint& checkpoint = checkpoints_[message.association];
  return directory_.OpenAt(message.association) != 0 && position >= checkpoint.next &&
         origin_ns + message.due_ns >= checkpoint.opened_ns;
}

void Share::OnEvent(const client::Event& event, int64_t now_ns) {
  if (event.sequence == 0 || event.association() == 0) return;
  ++events_;
  Touch(event.association());
  const uint32_t index = directory_.IndexOf(event.association());
  if (index == peer::kEveryAssociation) return;
  if (event.As<client::Up>() != nullptr) checkpoints_[index].opened_ns = now_ns;
  checkpoints_[index].received += event.As<client::Message>() != nullptr;
  checkpoints_[index].send_failed += event.As<client::SendFailed>() != nullptr;
}

// A checkpoint goes with its association. So each commit signs one that stays open, to show that it took effect.
std::span<const client::Progress> Share::Prepare(uint64_t tenure, uint64_t commit, const Outbox& outbox) {
  for (size_t tries = 0; tries < checkpoints_.size() && directory_.OpenAt(anchor_) == 0; ++tries) {
    anchor_ = (anchor_ + 1) % checkpoints_.size();
  }
  if (directory_.OpenAt(anchor_) != 0) Touch(directory_.OpenAt(anchor_));
  progress_.clear();
  prepared_.clear();
  prepared_.reserve(touched_.size());
  for (const client::Association association : touched_) {
    progress_.push_back({.association = association, .through = UINT64_MAX});
    const uint32_t index = directory_.IndexOf(association);
    if (index == peer::kEveryAssociation) continue;
    Checkpoint& checkpoint = prepared_.emplace_back(checkpoints_[index]);
    checkpoint.tenure = tenure;
    checkpoint.commit = commit;
    checkpoint.next = std::max(checkpoint.next, outbox.NextOf(index));
    progress_.back().checkpoint = std::span(reinterpret_cast<const uint8_t*>(&checkpoint), sizeof checkpoint);
  }
  return progress_;
}

void Share::OnCommitted() {
  touched_.clear();
  events_ = 0;
}

}  // namespace hitless::drill
