#include "host/retained/archivist.h"

#include <fmt/format.h>

#include "host/system/clock.h"
#include "host/system/secure_random.h"
#include "node/replica.h"

namespace hitless::host {
namespace {

using mailbox::RetainedReads;

constexpr Duration kArchiveStep = 20ms;
constexpr Duration kIdleArchiveStep = 1s;
constexpr Duration kArchiveIsBusyFor = 10s;  // after a change
constexpr Duration kWarnOfArchiveEvery = 1min;
constexpr size_t kMostUnshared = 256;  // Older parcels leave the state when it needs their room.

std::vector<Archive::Run> RunsOf(std::span<const Archive::Release> releases) {
  std::vector<Archive::Run> runs;
  std::ranges::transform(releases, std::back_inserter(runs), &Archive::Release::run);
  return runs;
}

}  // namespace

// A spare may serve several pairs from one `state_dir`.
Archivist::Archivist(const Config& config, EventLog& log)
    : log_(log), folder_(config.state_dir / ("retained-" + config.pair)), sight_{config.accepted_keys()} {}

void Archivist::DoAll(std::span<Chore> chores) {
  for (const Chore& chore : chores) chore();
}

Archivist::Sight Archivist::sight() const {
  const std::lock_guard lock(mutex_);
  return sight_;
}

void Archivist::Step(Instant now, node::Node& node, const Config& config) {
  if (!node.is_in_sync()) doubted_at_ = now;
  node.SetUnsavedReads((is_open_ ? has_files_.load() : is_retaining_) && all_shared_at_.load() <= doubted_at_);
  if (now < step_at_ || node.stopping()) return;
  step_at_ = now + kArchiveStep;
  const node::Replica& copy = *node.copies().front();
  is_retaining_ = !RetainedReads::ApplicationsIn(copy.mailboxes).empty();
  Sight sight{config.accepted_keys(), {}, config.node.wal_slack};

  std::unique_lock lock(mutex_);
  const std::vector<Saved> saved = std::exchange(saved_, {});
  std::optional<Surplus> surplus = StepPrimary(now, node, saved, is_open_ && now >= write_at_.load(), sight);
  sight_ = std::move(sight);
  lock.unlock();

  if (surplus) {
    write_at_ = kNever;
    writer_.Push([this, next = *std::move(surplus)] { Write(next); });
  }
  if (now >= tidy_at_ && writer_.unfinished() <= 1 && (!is_open_ || has_files_)) {
    tidy_at_ = now + kIdleArchiveStep;
    writer_.Push([this] { Tidy(); });
  }
  bool mate_has_files = false;  // of an earlier lineage
  if (!is_retaining_ && !has_files_ && node.is_in_sync() && !node.is_calm() && now >= look_at_verdict_at_) {
    look_at_verdict_at_ = now + kIdleArchiveStep;
    mate_has_files = node.status().verdict.Fails(Other(config.node.pair.side), pair::Check::kUnsavedReads);
  }
  const bool follows = is_open_ && node.hears_mate() && (is_retaining_ || has_files_ || mate_has_files);
  const bool is_due = now >= follow_at_.load() || (node.is_in_sync() && asked_at_ <= doubted_at_);
  if (!follows || !is_due || follower_.unfinished() != 0) return;
  asked_at_ = now;
  follower_.Push([this, config] { FollowMate(config); });
}

Archivist::Figures Archivist::Measure(node::Node& node) const {
  Figures figures{.is_disk_filling = is_filling_};
  for (const std::string& application : RetainedReads::ApplicationsIn(node.copies().front()->mailboxes)) {
    if (const RetainedReads* const reads = node.server().RetainedOf(application))
      figures.applications[application] = {reads->bytes(), reads->is_full()};
  }
  return figures;
}

std::optional<Archivist::Surplus> Archivist::StepPrimary(Instant now, node::Node& node, std::span<const Saved> saved,
                                                         bool can_write, Sight& sight) {
  std::optional<Surplus> surplus;
  for (const std::string& application : RetainedReads::ApplicationsIn(node.copies().front()->mailboxes)) {
    RetainedReads* const reads = node.server().RetainedOf(application);
    if (reads == nullptr) break;
    sight.at_work.push_back({{application, reads->RunAtWork()}, reads->released_before()});
    for (const Saved& each : saved) {
      if (each.application == application) reads->OnSaved(now, each.parcel, each.disks);
    }
    if (const std::optional<uint64_t> single = reads->RemoveSaved(now, /*has_mate=*/node.hears_mate())) {
      std::erase_if(unshared_, [&](const auto& entry) { return entry.second == *single; });
      doubted_at_ = Now();
    }
    if (!can_write || surplus || !reads->HasSurplus()) continue;
    const uint64_t id = RandomNumber();
    surplus = {application, id, reads->TakeSurplus(id), reads->moved() == 0};
  }
  return surplus;
}

void Archivist::Write(const Surplus& surplus) {
  const auto& [application, id, parcel, is_first] = surplus;
  const Bytes contents = Archive::Pack(parcel.blocks);
  const auto microseconds = static_cast<uint64_t>(std::chrono::system_clock::now().time_since_epoch() / 1us);
  const Archive::File file{std::max(microseconds, archive_.last_serial() + 1),
                           {application, parcel.run},
                           parcel.last_second,
                           static_cast<uint32_t>(contents.size())};
  absl::Status status = archive_.CheckRoom(file, sight().wal_room);
  const Archive::File first = Archive::File::FirstOf(application);
  if (status.ok() && is_first && !archive_.Has(first)) status = AddUnshared(first, {}, id);
  if (status.ok()) status = AddUnshared(file, contents, id);
  Warn(status);
  const std::lock_guard lock(mutex_);
  saved_.push_back({application, id, status.ok() ? RetainedReads::Disks::kOwn : RetainedReads::Disks::kNone});
  write_at_ = status.ok() ? kLongAgo : Now() + kIdleArchiveStep;
  if (status.ok()) changed_at_ = Now();
}

// It is noted first, or the follower's thread might take it for the only copy.
absl::Status Archivist::AddUnshared(const Archive::File& file, ByteView contents, uint64_t parcel) {
  std::unique_lock lock(mutex_);
  if (unshared_.size() >= kMostUnshared) unshared_.erase(unshared_.begin());
  unshared_.emplace(file, parcel);
  has_files_ = true;
  lock.unlock();
  const absl::Status status = archive_.Add(Now(), file, contents);
  lock.lock();
  if (!status.ok()) unshared_.erase(file);
  return status;
}

void Archivist::NoteShared(const auto& needs_no_more_copies) {
  const std::lock_guard lock(mutex_);
  std::erase_if(unshared_, [&](const auto& entry) {
    if (!needs_no_more_copies(entry.first)) return false;
    if (!entry.first.is_first()) saved_.push_back({entry.first.run.application, entry.second, RetainedReads::Disks::kBoth});
    return true;
  });
}

void Archivist::Tidy() {
  if (!is_open_ && archive_.Open(Now())) {
    has_files_ = !archive_.empty();
    is_open_ = true;
  }
  if (!is_open_) return Warn(absl::UnavailableError("their folder cannot be listed"));
  const std::vector<Archive::Release> at_work = sight().at_work;
  archive_.NoteAtWork(Now(), RunsOf(at_work));
  Warn(archive_.Apply(Now(), at_work));
  archive_.Expire(Now());
  has_files_ = !archive_.empty();
  is_filling_ = archive_.IsFilling();
  if (is_filling_ && Now() >= warned_of_filling_at_ + 1h) {
    warned_of_filling_at_ = Now();
    log_.Write(Severity::kWarning, "retained_reads_filling",
               "The retained reads have half of their room on this disk. When that is full, the program is not fed.");
  }
  NoteShared([&](const Archive::File& file) { return !archive_.Has(file); });
}

// The newest file first, since the primary may be waiting for that.
void Archivist::FollowMate(const Config& config) {
  const Instant began = Now();
  follow_at_ = began + kIdleArchiveStep;
  const AdminClient mate = AdminClient::Remote(config, config.mate());
  absl::StatusOr<ArchiveAnswer> answer = AskArchive(mate, config.key, {mates_.edition});
  if (!answer.ok()) return;
  archive_.NoteAtWork(began, answer->inventory.at_work);
  if (answer->inventory.edition != mates_.edition) {
    mates_ = std::move(answer->inventory);
    if (!mates_.files.empty()) changed_at_ = began;
  }
  if (began >= changed_at_.load() + kArchiveIsBusyFor) unreadable_.clear();
  Warn(archive_.Apply(began, mates_.releases));
  NoteShared([&](const Archive::File& file) { return std::ranges::binary_search(mates_.files, file); });
  if (!HasOnlyCopy()) all_shared_at_ = began;
  const auto lacking = std::find_if(mates_.files.rbegin(), mates_.files.rend(),
                                    [&](const Archive::File& file) { return archive_.Lacks(file) && !unreadable_.contains(file); });
  if (lacking != mates_.files.rend()) Fetch(mate, config.key, *lacking);
  // The management network stays free for half of the time.
  if (began < changed_at_.load() + kArchiveIsBusyFor) follow_at_ = Now() + (Now() - began);
}

bool Archivist::HasOnlyCopy() const {
  const std::vector<Archive::File> own = archive_.ListBeyond(mates_.files);
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(own, [&](const Archive::File& file) { return !unshared_.contains(file); });
}

void Archivist::Fetch(const AdminClient& mate, const Key& key, const Archive::File& file) {
  if (const absl::Status room = archive_.CheckRoom(file, sight().wal_room); !room.ok()) return Warn(room);
  const absl::StatusOr<ArchiveAnswer> answer = AskArchive(mate, key, {.file = file});
  if (!answer.ok() || !answer->has_file) return;
  // A damaged file is taken as it is, since there is no better copy. One that cannot be read must not hold up others.
  if (answer->contents.empty() && file.size != 0) {
    unreadable_.insert(file);
    return;
  }
  const absl::Status added = archive_.Add(Now(), file, answer->contents);
  if (!added.ok()) return Warn(added);
  has_files_ = true;
  changed_at_ = Now();
}

AdminReply Archivist::Answer(const AdminRequest& request) {
  const Sight seen = sight();
  return AnswerForArchive(request, seen.accepted_keys, [&](const ArchiveQuestion& question) {
    ArchiveAnswer answer;
    if (question.file) {
      answer.contents = archive_.Read(*question.file).value_or(Bytes());
      answer.has_file = archive_.Has(*question.file);
    } else {
      answer.inventory = archive_.List(question.known_edition);
      answer.inventory.at_work = RunsOf(seen.at_work);
    }
    return answer;
  });
}

void Archivist::Warn(const absl::Status& failure) {
  if (failure.ok() || Now() < warned_at_.load() + kWarnOfArchiveEvery) return;
  warned_at_ = Now();
  log_.Write(Severity::kWarning, "retained_reads_unsaved",
             fmt::format("This machine cannot keep more retained reads: {}.", std::string(failure.message())));
}

}  // namespace hitless::host
