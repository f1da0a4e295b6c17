#include "spool/collection.h"

#include <fmt/core.h>

#include "spool/stripes.h"
#include "spool/watched_folder.h"

namespace hitless::spool {
namespace {

// Each step is synced by itself, so the WAL's syncs never wait behind more than this.
constexpr size_t kWrittenPerStep = 4 * kMiB;
// An attempt that fills the disk for a moment can fail the WAL too, so attempts get rarer.
constexpr int kMostDoublingsOfRest = 6;
// A bad sector must not hide the rest of its spool for ever. So an error that lasts for this many seconds is damage.
constexpr uint64_t kInspectionsForErrorToPass = 60;
constexpr uint64_t kInspectionsForFileToOpen = 600;

std::string Describe(const Index& index) {
  const auto [messages, sends] = index.Unreleased();
  return fmt::format("Spool {} of '{}', with {} messages and {} sends,", ToString(index.label.id),
                     index.label.application, messages, sends);
}

bool IsWritten(const Index& index, const Spool::Draft& draft) {
  return index.blocks.upper_bound(draft.written) == index.blocks.end();
}

}  // namespace

Status StatusOf(const Index& index, State state) {
  return {.id = index.label.id,
          .application = index.label.application,
          .lineage = index.label.lineage,
          .epoch = index.label.epoch,
          .state = state,
          .exact = !index.is_damaged() && index.head->summary.exact,
          .provisional = index.label.provisional,
          .damaged = index.shows_loss(),
          .is_empty = index.is_empty(),
          .unreleased = index.Unreleased(),
          .has_table = index.HasUnreleasedTable(),
          .file_size = index.file_size,
          .wal_synced = index.label.wal_synced};
}

size_t SizeOf(const mailbox::SpoolBlock& block) { return EncodedSize(block); }

void Collection::Add(const Keep& keep) {
  SpoolId id = keep.first_id;
  for (const Copy& copy : keep.copies) {
    for (const std::string& application : Extract::ApplicationsOf(copy)) {
      const auto extract = std::make_shared<const Extract>(copy, application);
      Spool& spool = spools_[id] = {.serial = ++last_serial_};
      spool.index.label = {.id = id,
                           .application = application,
                           .lineage = copy.lineage,
                           .epoch = copy.epoch,
                           .blocks = extract->blocks(),
                           .provisional = copy.provisional,
                           .wal_synced = copy.wal_synced};
      spool.index.head = extract->head();
      spool.draft = {.block = [extract](uint32_t number) { return extract->Block(number); },
                     .consignment = keep.number,
                     .takes_room = !keep.frees_wal};
      for (uint32_t number = 1; number <= extract->blocks(); ++number) {
        const mailbox::SpoolBlock block = extract->Block(number);
        spool.index.blocks[number] = Index::Entry::Of(block);
        spool.draft->size += SizeOf(block);
      }
      id = id.next();
    }
  }
  NoteIfSafe(keep.number);
}

void Collection::Add(Index index, Blocks blocks) {
  Spool::Draft draft;
  index.blocks.clear();
  index.file_size = 0;
  for (const auto& [number, block] : blocks) {
    index.blocks[number] = Index::Entry::Of(block);
    draft.size += SizeOf(block);
  }
  draft.block = [all = std::make_shared<const Blocks>(std::move(blocks))](uint32_t number) { return all->at(number); };
  const SpoolId id = index.label.id;
  HITLESS_ASSERT(!spools_.contains(id) || !spools_[id].draft || !spools_[id].draft->consignment);
  unremoved_.erase(id);
  failing_since_.erase(id);
  spools_[id] = {.index = std::move(index), .draft = std::move(draft), .serial = ++last_serial_};
}

Spool* Collection::Find(SpoolId id) {
  const auto found = spools_.find(id);
  return found == spools_.end() ? nullptr : &found->second;
}

void Collection::Inspect() {
  ++inspections_;
  for (auto& [id, spool] : spools_) {
    if (spool.draft && spool.draft->rest > 0) --spool.draft->rest;
    if (spool.is_cursor_unwritten) MoveCursor(spool, spool.index.cursor.before);
  }
  std::erase_if(unremoved_, [&](const auto& entry) {
    return !(entry.second ? RemoveFiles(folder_, entry.first, *entry.second) : SetAside(folder_, entry.first));
  });

  const std::optional<std::vector<std::string>> names = folder_.List();
  if (!names)
    return log_.Write(Severity::kAlarm, "spool_damaged", "The folder of the spools cannot be read. Check the disk.");
  const auto is_gone = [&](const auto& entry) {
    return !entry.second.draft && std::ranges::count(*names, FileName(entry.first)) == 0;
  };
  if (!loaded_) RemovePartialFiles(*names);
  // An operator who removes a spool may leave an empty one in its place.
  if (!loaded_ || std::ranges::any_of(spools_, is_gone)) loaded_ = Load(*names) || loaded_;
  for (const std::string& name : *names) {
    if (const std::optional<SpoolDigest> edition = EditionOfRemoval(name)) removals_.insert(*edition);
  }
  losses_ += std::erase_if(spools_, [&](const auto& entry) {
    if (!is_gone(entry)) return false;
    if (!entry.second.index.is_empty())
      log_.Write(Severity::kWarning, "spool_removed", Describe(entry.second.index) + " was removed unread.");
    return true;
  });
}

void Collection::RemovePartialFiles(const std::vector<std::string>& names) {
  if (std::ranges::any_of(spools_, [](const auto& entry) { return entry.second.draft.has_value(); })) return;
  for (const std::string& name : names) {
    if (IsPartial(name)) folder_.Remove(name);
  }
}

bool Collection::Load(const std::vector<std::string>& names) {
  bool complete = true;
  for (const std::string& name : names) {
    const std::optional<SpoolId> id = IdOfFile(name);
    if (!id || spools_.contains(*id) || unremoved_.contains(*id)) continue;
    WatchedFolder folder(folder_);
    Index index = ReadIndex(folder, *id);
    const bool lacks_some = index.is_damaged() || folder.FailedOn(CursorName(*id));
    if (folder.failed() && lacks_some && MayPass(*id)) {
      complete = false;
      continue;
    }
    failing_since_.erase(*id);
    if (index.is_for_joining()) continue;
    const Spool& spool = spools_[*id] = {.index = std::move(index), .serial = ++last_serial_};
    if (spool.index.is_damaged()) NoteDamage(spool);
    if (spool.index.is_mended) {
      log_.Write(
          Severity::kWarning, "spool_mended",
          fmt::format("Spool {} has a bad block, which its parity makes up for. Check the disk.", ToString(*id)));
    }
  }
  return complete;
}

// After a read of that spool has failed.
bool Collection::MayPass(SpoolId id) {
  const auto [since, is_new] = failing_since_.try_emplace(id, inspections_);
  if (is_new) {
    log_.Write(Severity::kAlarm, "spool_failed",
               fmt::format("Spool {} cannot be read. That is tried again.", ToString(id)));
  }
  return inspections_ < since->second + kInspectionsForErrorToPass;
}

bool Collection::wants_step() const {
  return std::ranges::any_of(spools_,
                             [](const auto& entry) { return entry.second.draft && entry.second.draft->rest == 0; });
}

void Collection::TryAgainAtOnce() {
  for (auto& [id, spool] : spools_) {
    if (spool.draft) spool.draft->rest = 0;
  }
}

void Collection::Step(uint64_t wal_room) {
  for (auto& [id, spool] : spools_) {
    if (!spool.draft || spool.draft->rest > 0) continue;
    if (const Folder::Error error = WriteSome(spool, wal_room)) OnWriteFailed(spool, *error);
    return;
  }
}

// Only an owner reads spools, and a primary whose WAL has no room confirms none. So a spool that took that room would
// never be read. One that stays in memory is.
Folder::Error Collection::WriteStep(Index& index, Spool::Draft& draft, uint64_t wal_room) {
  const std::string partial = PartialName(FileName(index.label.id));
  Bytes stripes;
  Bytes frames;
  const auto end_stripe = [&] {
    EndStripe(frames, index.file_size, index.label.id.value);
    index.file_size += frames.size();
    Append(stripes, std::exchange(frames, {}));
  };
  if (index.file_size == 0) {
    // The disk may have kept what an earlier attempt wrote, and every offset would then be wrong.
    if (Folder::Error error = folder_.Remove(partial)) return error;
    for (const Bytes& frame : index.head ? FramesOf(index.label, *index.head) : std::vector<Bytes>()) {
      if (frames.size() >= kWrittenPerStep) end_stripe();
      Append(frames, frame);
    }
  }
  uint64_t needed = draft.size - std::min(draft.size, index.file_size) + (draft.takes_room ? wal_room : 0);
  const std::optional<uint64_t> room = folder_.Room();
  if (room && *room < needed && draft.takes_room) needed -= std::min(wal_room, folder_.RoomOfWal());
  if (room && *room < needed) {
    return fmt::format("the disk has {} MiB free, and the spool and the WAL need {}", *room / kMiB, needed / kMiB + 1);
  }
  auto next = index.blocks.upper_bound(draft.written);
  for (; next != index.blocks.end() && frames.size() < kWrittenPerStep; draft.written = next++->first) {
    next->second.offset = index.file_size + frames.size();
    AppendFrame(frames, index.label, draft.block(next->first));
  }
  end_stripe();
  return folder_.Append(partial, index.file_size - stripes.size(), stripes);
}

Folder::Error Collection::WriteSome(Spool& spool, uint64_t wal_room) {
  if (Folder::Error error = WriteStep(spool.index, *spool.draft, wal_room)) return error;
  if (!IsWritten(spool.index, *spool.draft)) return {};
  if (Folder::Error error = PutInPlace(spool.index)) return error;
  DropDraft(spool);
  return {};
}

bool Collection::WriteArriving(Index& index, const Blocks& blocks, bool is_last, uint64_t wal_room) {
  const SpoolId id = index.label.id;
  Spool::Draft draft{.block = [&](uint32_t number) { return blocks.at(number); },
                     .size = index.file_size,
                     .written = index.blocks.empty() ? 0 : index.blocks.rbegin()->first};
  for (const auto& [number, block] : blocks) {
    index.blocks[number] = Index::Entry::Of(block);
    draft.size += SizeOf(block);
  }
  Folder::Error error;
  while (!error && !IsWritten(index, draft)) error = WriteStep(index, draft, wal_room);
  if (!error && is_last) error = PutInPlace(index);
  if (error) AbandonArriving(id);
  if (error || !is_last) return !error;
  unremoved_.erase(id);
  spools_[id] = {.index = std::move(index), .serial = ++last_serial_};
  return true;
}

Folder::Error Collection::PutInPlace(const Index& index) {
  const std::string name = FileName(index.label.id);
  // The copy that a damaged one replaces may have parts which the disk gives up later.
  const bool replaces = index.is_damaged() && !folder_.Read(name, 0, 1).value_or(Bytes(1)).empty();
  if (Folder::Error error = replaces ? SetAside(folder_, index.label.id) : Folder::Error()) return error;
  if (index.cursor.before != Place{} || !index.cursor.companions.empty()) {
    if (Folder::Error error = WriteCursor(folder_, index)) return error;
  }
  if (Folder::Error error = folder_.Rename(PartialName(name), name)) return error;
  if (!index.is_empty())
    log_.Write(Severity::kWarning, "spooled", Describe(index) + " is on the disk, and waits to be read.");
  return {};
}

void Collection::OnWriteFailed(Spool& spool, const std::string& why) {
  log_.Write(Severity::kAlarm, "spool_failed",
             fmt::format("{} cannot be written: {}. It is kept in memory{}.", Describe(spool.index), why,
                         spool.is_on_other_disk ? ", and the other machine has it" : ", so do not stop this gateway"));
  folder_.Remove(PartialName(FileName(spool.id())));
  Spool::Draft& draft = *spool.draft;
  spool.index.file_size = draft.written = 0;
  draft.rest = 1 << std::min(draft.failures++, kMostDoublingsOfRest);
}

void Collection::DropDraft(Spool& spool) {
  if (const std::optional<Consignment> consignment = std::exchange(spool.draft, std::nullopt)->consignment)
    NoteIfSafe(*consignment);
}

void Collection::NoteIfSafe(Consignment consignment) {
  const auto awaited = [&](const auto& entry) {
    return entry.second.draft && entry.second.draft->consignment == consignment;
  };
  if (const auto permit = PermitRemoval(proof::CopiesSaved{std::ranges::any_of(spools_, awaited)}))
    safe_.emplace_back(consignment, *permit);
}

void Collection::NoteDamage(const Spool& spool) {
  const Label& label = spool.index.label;
  const std::string extent = label.application.empty() ? "None of it can be read"
                                                       : fmt::format("{} of its {} blocks can be read",
                                                                     spool.index.blocks.size(), label.blocks);
  log_.Write(Severity::kAlarm, "spool_damaged",
             fmt::format("Spool {} is damaged. {}. Unless the other machine has the rest, messages are lost. Check "
                         "the disk.",
                         ToString(label.id), extent));
}

std::variant<mailbox::SpoolBlock, Collection::Absence> Collection::Read(Spool& spool, uint32_t number) {
  if (spool.draft) return spool.draft->block(number);
  WatchedFolder folder(folder_);
  if (std::optional<mailbox::SpoolBlock> block = ReadBlock(folder, spool.id(), spool.index.blocks.at(number).offset)) {
    if (number == spool.failed_block) failing_since_.erase(spool.id());
    return *std::move(block);
  }
  const std::optional<std::vector<std::string>> names = folder_.List();
  if (names && std::ranges::count(*names, FileName(spool.id())) == 0) return Absence::kForNow;
  if (folder.failed() && MayPass(spool.id())) {
    spool.failed_block = number;
    return Absence::kForNow;
  }
  spool.index.blocks.erase(number);
  ++losses_;
  NoteDamage(spool);
  return Absence::kDamage;
}

bool Collection::IsGivenUp(SpoolId id) {
  return inspections_ >= kInspectionsForFileToOpen || folder_.Read(FileName(id), 0, 0).has_value();
}

void Collection::MoveCursor(Spool& spool, Place before) {
  spool.index.cursor.before = before;
  spool.is_cursor_unwritten = !spool.draft && WriteCursor(folder_, spool.index);
}

bool Collection::KeepFragments(Spool& spool, const std::vector<uint32_t>& numbers) {
  Index index{.label = spool.index.label, .head = Head{.is_partial = true}};
  index.label.id = {DigestOf(Mark::kFragments, spool.id()).value};
  index.label.epoch = {};
  index.label.provisional = false;
  index.label.blocks = static_cast<uint32_t>(numbers.size());
  Blocks blocks;
  for (const uint32_t number : numbers) {
    auto read = Read(spool, number);
    auto* const block = std::get_if<mailbox::SpoolBlock>(&read);
    if (block == nullptr) return false;
    block->number = static_cast<uint32_t>(blocks.size() + 1);
    blocks.emplace(block->number, std::move(*block));
  }
  const SpoolId id = index.label.id;
  const bool is_written = WriteArriving(index, blocks, /*is_last=*/true, /*wal_room=*/0);
  spools_.erase(id);
  return is_written;
}

void Collection::Remove(SpoolId id, Permit permit, bool may_have_unread) {
  Spool& spool = spools_.at(id);
  const bool sets_aside = may_have_unread && !spool.draft;
  if (spool.draft) {
    folder_.Remove(PartialName(FileName(id)));
    DropDraft(spool);
  }
  if (const Folder::Error error = sets_aside ? SetAside(folder_, id) : RemoveFiles(folder_, id, permit)) {
    log_.Write(Severity::kAlarm, "spool_failed",
               fmt::format("Spool {} cannot be removed: {}. That is tried again.", ToString(id), *error));
    unremoved_[id] = sets_aside ? std::nullopt : std::optional(permit);
  }
  failing_since_.erase(id);
  spools_.erase(id);
}

void Collection::ForgetRemoval(SpoolDigest edition) {
  if (!folder_.Remove(RemovalName(edition))) removals_.erase(edition);
}

}  // namespace hitless::spool
