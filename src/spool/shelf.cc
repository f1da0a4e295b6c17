#include "spool/shelf.h"

#include <fmt/core.h>

#include "spool/watched_folder.h"

namespace hitless::spool {
namespace {

namespace frame = mailbox::frame;

// Each step is synced by itself, so the WAL's syncs never wait behind more than this.
constexpr size_t kWrittenPerStep = 4 * kMiB;
constexpr size_t kReadPerAnswer = 512 * kKiB;
// An attempt that fills the disk for a moment can fail the WAL too, so attempts get rarer.
constexpr int kMostDoublingsOfRest = 6;
// A bad sector must not hide the rest of its spool for ever. So an error that lasts for this many seconds is damage.
constexpr uint64_t kInspectionsForErrorToPass = 60;
constexpr size_t kMostLeftovers = 8;

size_t SizeOf(const mailbox::SpoolBlock& block) {
  size_t size = sctp::Charge(block.checkpoint.size());
  for (const mailbox::SpooledMessage& one : block.messages) size += sctp::Charge(one.message.payload.size());
  for (const sctp::Send& one : block.sends) size += sctp::Charge(one.message.payload.size());
  for (const mailbox::SpooledFragment& one : block.fragments) size += sctp::Charge(one.chunk.payload.size());
  return size;
}

std::string Describe(const Index& index) {
  const auto [messages, sends] = index.Unreleased();
  return fmt::format("Spool {} of '{}', with {} messages and {} sends,", ToString(index.label.id),
                     index.label.application, messages, sends);
}

}  // namespace

Status StatusOf(const Index& index, State state) {
  return {.id = index.label.id,
          .application = index.label.application,
          .lineage = index.label.lineage,
          .epoch = index.label.epoch,
          .state = state,
          .exact = index.summary.exact && !index.damaged,
          .provisional = index.label.provisional,
          .damaged = index.damaged,
          .unreleased = index.Unreleased(),
          .file_size = index.file_size,
          .wal_synced = index.label.wal_synced,
          .leftover = index.is_leftover()};
}

void Shelf::Execute(Order order) {
  std::visit([this](auto& alternative) { On(alternative); }, order);
}

void Shelf::On(Keep& keep) {
  SpoolId id = keep.first_id;
  for (const Copy& copy : keep.copies) {
    for (const std::string& application : Extract::ApplicationsOf(copy)) {
      auto extract = std::make_unique<Extract>(copy, application);
      if (extract->empty()) continue;
      Spool& spool = spools_[id];
      spool.index.label = {.id = id,
                           .application = application,
                           .lineage = copy.lineage,
                           .epoch = copy.epoch,
                           .blocks = extract->blocks(),
                           .provisional = copy.provisional,
                           .wal_synced = copy.wal_synced};
      spool.index.summary = extract->summary();
      for (uint32_t block = 1; block <= extract->blocks(); ++block)
        spool.index.blocks[block] = {extract->CountIn(block)};
      spool.draft = Draft{std::move(extract), keep.number};
      id = id.next();
    }
  }
  report_.seen = keep.number;
  NoteIfSafe(keep.number);
}

void Shelf::On(const Inspect&) {
  ++inspections_;
  const std::optional<std::vector<std::string>> names = folder_.List();
  if (!names) {
    log_.Write(Severity::kAlarm, "spool_damaged", "The folder of the spools cannot be read. Check the disk.");
  } else if (!loaded_) {
    loaded_ = Load(*names);
  }
  std::erase_if(spools_, [&](const auto& entry) { return NoteIfRemoved(entry.second, names); });
  for (auto& [id, spool] : spools_) {
    if (spool.draft && spool.draft->rest > 0) --spool.draft->rest;
  }
  FinishReleases();
}

// The operator removes a spool's file without asking the gateway.
bool Shelf::NoteIfRemoved(const Spool& spool, const std::optional<std::vector<std::string>>& names) {
  if (!names || spool.draft || std::ranges::count(*names, FileName(spool.index.label.id)) > 0) return false;
  log_.Write(Severity::kWarning, "spool_removed", Describe(spool.index) + " was removed unread.");
  return true;
}

// If the disk fails this, the spool stays and it is tried again.
void Shelf::On(const Discard& discard) {
  if (!spools_.contains(discard.id) || RemoveFiles(folder_, discard.id)) return;
  spools_.erase(discard.id);
  log_.Write(Severity::kInfo, "spool_replaced",
             fmt::format("A whole, later copy has replaced spool {}.", ToString(discard.id)));
}

bool Shelf::Load(const std::vector<std::string>& names) {
  bool complete = true;
  const bool writing = std::ranges::any_of(spools_, [](const auto& entry) { return entry.second.draft.has_value(); });
  for (const std::string& name : names) {
    if (IsPartial(name) && !writing) folder_.Remove(name);
    const std::optional<SpoolId> id = IdOfFile(name);
    if (!id || spools_.contains(*id) || unremoved_.contains(*id)) continue;
    WatchedFolder folder(folder_);
    Index index = ReadIndex(folder, *id);
    if (folder.failed() && MayPass(*id)) {
      complete = false;
      continue;
    }
    failing_since_.erase(*id);
    Spool& spool = spools_[*id] = {.index = std::move(index)};
    if (spool.index.damaged) NoteDamage(spool);
  }
  return complete;
}

// After a read of that spool has failed.
bool Shelf::MayPass(SpoolId id) {
  const auto [since, is_new] = failing_since_.try_emplace(id, inspections_);
  if (is_new) {
    log_.Write(Severity::kAlarm, "spool_failed",
               fmt::format("Spool {} cannot be read. That is tried again.", ToString(id)));
  }
  return inspections_ < since->second + kInspectionsForErrorToPass;
}

bool Shelf::wants_step() const {
  return std::ranges::any_of(spools_,
                             [](const auto& entry) { return entry.second.draft && entry.second.draft->rest == 0; });
}

void Shelf::Step() {
  for (auto& [id, spool] : spools_) {
    if (!spool.draft || spool.draft->rest > 0) continue;
    if (const Folder::Error error = WriteSome(spool)) OnWriteFailed(spool, *error);
    return;
  }
}

Folder::Error Shelf::WriteSome(Spool& spool) {
  Index& index = spool.index;
  Draft& draft = *spool.draft;
  const std::string name = FileName(index.label.id);
  Bytes frames;
  if (index.file_size == 0) {
    // The disk may have kept what an earlier attempt wrote, and every offset would then be wrong.
    if (Folder::Error error = folder_.Remove(PartialName(name))) return error;
    AppendFrame(frames, index.label, index.summary);
  }
  while (draft.written < index.label.blocks && frames.size() < kWrittenPerStep) {
    const mailbox::SpoolBlock block = draft.extract->Block(++draft.written);
    index.blocks[block.number].offset = index.file_size + frames.size();
    index.blocks[block.number].has_fragments = !block.fragments.empty();
    AppendFrame(frames, index.label, block);
  }
  index.file_size += frames.size();
  if (Folder::Error error = folder_.Append(PartialName(name), frames)) return error;
  if (draft.written < index.label.blocks) return {};

  if (index.cursor != mailbox::SpoolPlace{} || !index.companions.empty()) {
    if (Folder::Error error = WriteCursor(folder_, index)) return error;
  }
  if (Folder::Error error = folder_.Rename(PartialName(name), name)) return error;
  log_.Write(Severity::kWarning, "spooled", Describe(index) + " is on the disk, and waits to be read.");
  DropDraft(spool);
  return {};
}

void Shelf::OnWriteFailed(Spool& spool, const std::string& why) {
  log_.Write(Severity::kAlarm, "spool_failed",
             fmt::format("{} cannot be written: {}. It is kept in memory, so do not stop this gateway.",
                         Describe(spool.index), why));
  folder_.Remove(PartialName(FileName(spool.index.label.id)));
  Draft& draft = *spool.draft;
  spool.index.file_size = draft.written = 0;
  draft.rest = 1 << std::min(draft.failures++, kMostDoublingsOfRest);
}

void Shelf::DropDraft(Spool& spool) { NoteIfSafe(std::exchange(spool.draft, std::nullopt)->consignment); }

void Shelf::NoteIfSafe(Consignment consignment) {
  const auto awaited = [&](const auto& entry) {
    return entry.second.draft && entry.second.draft->consignment == consignment;
  };
  if (std::ranges::none_of(spools_, awaited)) report_.safe.push_back(consignment);
}

void Shelf::NoteDamage(Spool& spool) {
  const Label& label = spool.index.label;
  spool.index.damaged = true;
  const std::string extent =
      label.application.empty()
          ? "None of it can be read"
          : fmt::format("{} of its {} blocks can be read, and '{}' is told that messages are lost",
                        spool.index.blocks.size(), label.blocks, label.application);
  log_.Write(Severity::kAlarm, "spool_damaged",
             fmt::format("Spool {} is damaged. {}. Check the disk.", ToString(label.id), extent));
}

// Whoever opened a spool last is its one reader.
void Shelf::On(const Request& request) {
  Bytes& answer = report_.answers.emplace_back(Report::Answer{request.connection}).frame;
  const auto serve = [&]<typename Frame>(const Frame& asked) {
    const auto found = spools_.find(asked.handle.id);
    Spool* const spool = found == spools_.end() ? nullptr : &found->second;
    const bool offered =
        spool && spool->index.label.application == request.application && spool->state() != State::kWriting;
    if (offered && std::is_same_v<Frame, frame::OpenSpool>) spool->reader = request.connection;
    if (!offered || spool->reader != request.connection) return AppendRecord(answer, frame::SpoolGone{asked.handle});
    Serve(*spool, asked, answer);
  };
  std::visit(serve, request.frame);
}

void Shelf::Serve(Spool& spool, const frame::OpenSpool& open, Bytes& answer) {
  const Index& index = spool.index;
  AppendRecord(answer, frame::SpoolOpened{.handle = open.handle,
                                          .epoch = index.label.epoch,
                                          .summary = index.summary,
                                          .cursor = index.is_leftover() ? mailbox::SpoolPlace{} : index.cursor,
                                          .blocks = index.label.blocks,
                                          .unreleased = index.Unreleased(),
                                          .damaged = index.damaged,
                                          .companions = index.companions});
}

void Shelf::Serve(Spool& spool, const frame::ReadSpool& read, Bytes& answer) {
  Index& index = spool.index;
  frame::SpoolBlocks blocks{.handle = read.handle};
  auto next = index.blocks.lower_bound(read.from);
  for (size_t size = 0; next != index.blocks.end() && size < kReadPerAnswer;) {
    WatchedFolder folder(folder_);
    std::optional<mailbox::SpoolBlock> block =
        spool.draft ? spool.draft->extract->Block(next->first) : ReadBlock(folder, index.label.id, next->second.offset);
    if (!block && NoteIfRemoved(spool, folder_.List())) {
      spools_.erase(read.handle.id);
      return AppendRecord(answer, frame::SpoolGone{read.handle});
    }
    if (folder.failed() && MayPass(index.label.id)) {
      spool.failed_block = next->first;
      return AppendRecord(answer, frame::SpoolGone{read.handle});
    }
    if (block && next->first == spool.failed_block) failing_since_.erase(index.label.id);
    if (!block) {
      next = index.blocks.erase(next);
      NoteDamage(spool);
      continue;
    }
    size += SizeOf(blocks.blocks.emplace_back(*std::move(block)));
    ++next;
  }
  blocks.next = next == index.blocks.end() ? index.label.blocks + 1 : next->first;
  blocks.damaged = index.damaged;
  AppendRecord(answer, blocks);
}

// If the disk fails a release until a restart, a later reader gets those messages again, under the same names. That is
// no reason to hold up this one.
void Shelf::Serve(Spool& spool, const frame::ReleaseSpool& release, Bytes& answer) {
  const SpoolId id = spool.index.label.id;
  const bool moves = spool.index.Release(release.before, release.companions);
  Folder::Error error;
  const bool is_end = release.before.block > spool.index.label.blocks;
  if (is_end)
    log_.Write(Severity::kInfo, "spool_released", fmt::format("Spool {} has been read to its end.", ToString(id)));
  if (is_end && release.keeps_fragments && KeepFragments(spool)) {
    LimitLeftovers();
  } else if (is_end) {
    if (spool.draft) {
      error = folder_.Remove(PartialName(FileName(id)));
      DropDraft(spool);
    } else {
      error = spool.index.damaged ? SetAside(folder_, id) : RemoveFiles(folder_, id);
      if (error && !spool.index.damaged) unremoved_.insert(id);
    }
    failing_since_.erase(id);
    spools_.erase(id);
  } else if (moves && !spool.draft) {
    error = WriteCursor(folder_, spool.index);
    spool.is_cursor_unwritten = error.has_value();
  }
  if (error) {
    log_.Write(Severity::kAlarm, "spool_failed",
               fmt::format("A release of spool {} cannot be written: {}. After a restart, its messages come again.",
                           ToString(id), *error));
  }
  AppendRecord(answer, frame::SpoolReleased{release.handle, release.before});
}

// A WAL that was put back can leave the rest of a message on a machine that is away, until after this reader has gone.
bool Shelf::KeepFragments(Spool& spool) {
  const auto has_fragments = [](const auto& entry) { return entry.second.has_fragments; };
  if (spool.draft || spool.index.damaged || std::ranges::none_of(spool.index.blocks, has_fragments)) return false;
  CutDown(spool);
  return true;
}

// If the disk fails this, the file stays whole, and each inspection tries again.
void Shelf::CutDown(Spool& spool) {
  const SpoolId id = spool.index.label.id;
  std::optional<Leftover> cut = CutToFragments(folder_, spool.index);
  if (cut && !WriteLeftover(folder_, *cut)) {
    spool = {.index = std::move(cut->index)};  // The blocks have new numbers, so a reader must open it again.
    return;
  }
  spool.index.HideAllButFragments();
  WriteCursor(folder_, spool.index);  // Without it, a restart would offer the spool in full.
  if (std::exchange(spool.is_uncut, true)) return;
  log_.Write(Severity::kAlarm, "spool_failed",
             fmt::format("Spool {} has been read, and cannot be cut down. Check the disk.", ToString(id)));
}

// What the disk has failed is tried again. And a process can die between the cursor and the cut: the spool would then
// be read again in full, beside a later one.
void Shelf::FinishReleases() {
  std::erase_if(unremoved_, [&](SpoolId id) { return !RemoveFiles(folder_, id); });
  for (auto& [id, spool] : spools_) {
    if (spool.is_cursor_unwritten) spool.is_cursor_unwritten = WriteCursor(folder_, spool.index).has_value();
    if (spool.index.is_leftover() && (spool.is_uncut || spool.index.label.epoch != Epoch{})) CutDown(spool);
  }
}

// Most are of messages that a crash left unfinished, and no spool with the rest will ever come.
void Shelf::LimitLeftovers() {
  std::vector<std::pair<uint64_t, SpoolId>> by_lineage;
  for (const auto& [id, spool] : spools_) {
    if (spool.index.is_leftover()) by_lineage.emplace_back(spool.index.label.lineage.number(), id);
  }
  if (by_lineage.size() <= kMostLeftovers) return;
  const SpoolId oldest = std::ranges::min(by_lineage).second;
  if (!RemoveFiles(folder_, oldest)) spools_.erase(oldest);
}

Report Shelf::TakeReport() {
  Report report = std::exchange(report_, {.seen = report_.seen});
  report.incomplete = !loaded_;
  report.has_remains = !unremoved_.empty();
  for (const auto& [id, spool] : spools_) report.spools.push_back(StatusOf(spool.index, spool.state()));
  return report;
}

}  // namespace hitless::spool
