#include "host/retained/archivist.h"

#include <fmt/format.h>

#include <future>

#include "host/system/clock.h"
#include "host/system/secure_random.h"
#include "log/replica.h"

namespace hitless::host {
namespace {

using mailbox::RetainedReads;

constexpr Duration kArchiveStep = 20ms;
constexpr Duration kIdleArchiveStep = 1s;
constexpr Duration kArchiveIsBusyFor = 10s;  // after a change
constexpr Duration kWarnOfArchiveEvery = 1min;
constexpr size_t kMostUnshared = 256;  // Older parcels leave the state when it needs their room.
constexpr size_t kSoleFilesInSample = 16, kMostSoleFilesOfOthers = 32;  // for each application

std::vector<Archive::Run> RunsOf(std::span<const Archive::Release> releases) {
  std::vector<Archive::Run> runs;
  std::ranges::transform(releases, std::back_inserter(runs), &Archive::Release::run);
  return runs;
}

// Only a primary has an answer.
std::optional<std::vector<Archive::File>> SoleFilesIn(node::Node& node) {
  std::vector<Archive::File> all;
  for (const std::string& application : RetainedReads::ApplicationsIn(node.copies().front()->mailboxes)) {
    const RetainedReads* const reads = node.server().RetainedOf(application);
    if (reads == nullptr) return std::nullopt;
    std::ranges::copy(Archive::DecodeFiles(reads->sole_files()), std::back_inserter(all));
  }
  return all;
}

void StoreSoleFiles(node::Node& node, std::span<const Archive::File> all) {
  for (const std::string& application : RetainedReads::ApplicationsIn(node.copies().front()->mailboxes)) {
    Bytes encoded;
    for (const Archive::File& file : all) {
      if (file.run.application == application) Encoder{encoded}(file);
    }
    node.server().RetainedOf(application)->NoteSoleFiles(std::move(encoded));
  }
}

}  // namespace

Archivist::Archivist(const Config& config, EventLog& log)
    : log_(log), folder_(ArchivePath(config.state_dir, config.pair)), sight_{config.accepted_keys()} {}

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
  const log::Replica& copy = *node.copies().front();
  is_retaining_ = !RetainedReads::ApplicationsIn(copy.mailboxes).empty();
  Sight sight{config.accepted_keys(), {}, config.node.wal_slack};

  std::unique_lock lock(mutex_);
  const std::vector<Saved> saved = std::exchange(saved_, {});
  std::optional<Surplus> surplus = StepPrimary(now, node, saved, is_open_ && now >= write_at_.load(), sight);
  if (const auto revision = std::exchange(revision_, {}); revision && revision->before == SoleFilesIn(node))
    StoreSoleFiles(node, revision->after);
  sight.sole_files = SoleFilesIn(node);
  const bool expects_files = sight.sole_files && !sight.sole_files->empty();
  if (expects_files && !sight_.sole_files) tidy_at_ = now;
  sight_ = std::move(sight);
  lock.unlock();

  if (surplus) {
    write_at_ = kNever;
    writer_.Push([this, next = *std::move(surplus)] { Write(next); });
  }
  if (now >= tidy_at_ && writer_.unfinished() <= 1 && (!is_open_ || has_files_ || expects_files)) {
    tidy_at_ = now + kIdleArchiveStep;
    writer_.Push([this] { Tidy(); });
  }
  if (is_open_ && has_files_ && now >= check_at_.load()) {
    check_at_ = kNever;
    checker_.Push([this] { Check(); });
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
    sight.at_work.push_back({{application, reads->RunOfFiles()}, reads->released_before()});
    for (const Saved& each : saved) {
      if (each.application == application) reads->OnSaved(now, each.parcel, each.disks);
    }
    if (const std::optional<uint64_t> single = reads->RemoveSaved(now, /*has_mate=*/node.hears_mate())) {
      std::erase_if(unshared_, [&](const auto& entry) { return entry.second == *single; });
      doubted_at_ = Now();
      if (reads->sole_files().empty()) tidy_at_ = now;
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
    if (!entry.first.is_first())
      saved_.push_back({entry.first.run.application, entry.second, RetainedReads::Disks::kBoth});
    return true;
  });
}

void Archivist::Tidy() {
  if (!is_open_ && archive_.Open(Now())) {
    has_files_ = !archive_.empty();
    is_open_ = true;
  }
  if (!is_open_) return Warn(absl::UnavailableError("their folder cannot be listed"));
  const Sight seen = sight();
  Expect();
  archive_.NoteAtWork(Now(), RunsOf(seen.at_work));
  Warn(archive_.Apply(Now(), seen.at_work));
  Warn(archive_.Trim(Now(), seen.wal_room));
  archive_.Expire(Now());
  if (seen.sole_files) ReviseSoleFiles(*seen.sole_files);
  has_files_ = !archive_.empty();
  is_filling_ = archive_.IsFilling();
  if (is_filling_ && Now() >= warned_of_filling_at_ + 1h) {
    warned_of_filling_at_ = Now();
    log_.Write(Severity::kWarning, "retained_reads_filling",
               "The retained reads have half of their room on this disk. When that is full, the program is not fed.");
  }
  NoteShared([&](const Archive::File& file) { return !archive_.Has(file); });
}

// On the writer's thread, which alone changes `offered_`.
void Archivist::Expect(std::span<const Archive::File> offered) {
  std::set<Archive::File> lacking = offered_;
  lacking.insert(offered.begin(), offered.end());
  std::erase_if(lacking, [&](const Archive::File& file) { return file.is_first() || !archive_.Lacks(file); });
  std::vector<Archive::File> expected = sight().sole_files.value_or(std::vector<Archive::File>());
  expected.insert(expected.end(), lacking.begin(), lacking.end());
  archive_.Expect(Now(), std::move(expected));
  const std::lock_guard lock(mutex_);
  offered_.swap(lacking);
}

// A file that another disk has named stays in the sample until this one has it too, or it is released.
void Archivist::ReviseSoleFiles(const std::vector<Archive::File>& before) {
  std::set<Archive::File> sample;
  std::map<std::string, size_t> of_others;
  for (const Archive::File& file : before) {
    if (archive_.Lacks(file) && of_others[file.run.application]++ < kMostSoleFilesOfOthers) sample.insert(file);
  }
  std::map<std::string, std::vector<Archive::File>> own;
  for (const Archive::File& file : ListSoleFiles()) {
    if (!file.is_first()) own[file.run.application].push_back(file);
  }
  for (const auto& [application, files] : own) {
    for (size_t each = 0; each < kSoleFilesInSample; ++each)
      sample.insert(files[each * (files.size() - 1) / (kSoleFilesInSample - 1)]);
  }
  const std::lock_guard lock(mutex_);
  revision_ = {before, {sample.begin(), sample.end()}};
}

// The pair waits for the unchecked files, so those have the disk for half of the time.
void Archivist::Check() {
  const Instant began = Now();
  bool has_unchecked = archive_.CheckNext();
  while (has_unchecked && Now() < began + kArchiveStep) has_unchecked = archive_.CheckNext();
  if (const size_t damaged = archive_.CountDamaged(); std::exchange(damaged_, damaged) == 0 && damaged != 0) {
    log_.Write(
        Severity::kWarning, "retained_reads_damaged",
        "A file of retained reads on this disk is damaged, missing or unreadable. It is fetched again if the mate "
        "has a sound copy.");
  }
  check_at_ = Now() + (has_unchecked ? Now() - began : kIdleArchiveStep);
}

// The newest file first, since the primary may be waiting for that.
void Archivist::FollowMate(const Config& config) {
  const Instant began = Now();
  follow_at_ = began + kIdleArchiveStep;
  const AdminClient mate = AdminClient::Remote(config, config.mate());
  std::shared_ptr<const Archive::Inventory> theirs = mates();
  absl::StatusOr<ArchiveAnswer> answer = AskArchive(mate, config.key, {theirs->edition});
  if (!answer.ok()) return;
  archive_.NoteAtWork(began, answer->inventory.at_work);
  if (answer->inventory.edition != theirs->edition) {
    const auto former = std::exchange(theirs, std::make_shared<Archive::Inventory>(std::move(answer->inventory)));
    if (!theirs->files.empty()) changed_at_ = began;
    const std::lock_guard lock(mutex_);  // The loop takes it too, so the former list is freed after it.
    mates_ = theirs;
  }
  if (began >= changed_at_.load() + kArchiveIsBusyFor) unreadable_.clear();
  Warn(archive_.Apply(began, theirs->releases));
  const auto is_damaged_there = [&](const Archive::File& file) {
    return std::ranges::binary_search(theirs->damaged, file);
  };
  const auto is_sound_here = [&](const Archive::File& file) {
    return archive_.Has(file) && !archive_.HasDamaged(file);
  };
  NoteShared([&](const Archive::File& file) {
    return std::ranges::binary_search(theirs->files, file) && !is_damaged_there(file);
  });
  if (std::ranges::any_of(theirs->damaged, is_sound_here)) {
    all_shared_at_ = kLongAgo;
  } else if (!theirs->has_unchecked && ListSoleFiles().empty()) {
    all_shared_at_ = began;
  }
  const auto wanted = std::find_if(theirs->files.rbegin(), theirs->files.rend(), [&](const Archive::File& file) {
    return (archive_.Lacks(file) || (archive_.HasDamaged(file) && !is_damaged_there(file))) &&
           !unreadable_.contains(file);
  });
  if (wanted != theirs->files.rend()) Fetch(mate, config.key, *wanted);
  // The management network stays free for half of the time.
  if (began < changed_at_.load() + kArchiveIsBusyFor) follow_at_ = Now() + (Now() - began);
}

std::shared_ptr<const Archive::Inventory> Archivist::mates() const {
  const std::lock_guard lock(mutex_);
  return mates_;
}

std::vector<Archive::File> Archivist::ListSoleFiles() const {
  std::vector<Archive::File> own = archive_.ListBeyond(mates()->files);
  std::unique_lock lock(mutex_);
  const std::map<Archive::File, uint64_t> in_state = unshared_;
  lock.unlock();
  std::erase_if(own, [&](const Archive::File& file) { return in_state.contains(file); });
  return own;
}

void Archivist::Fetch(const AdminClient& mate, const Key& key, const Archive::File& file) {
  if (const absl::Status room = archive_.CheckRoom(file, sight().wal_room); !room.ok()) return Warn(room);
  const absl::StatusOr<ArchiveAnswer> answer = AskArchive(mate, key, {.file = file});
  if (!answer.ok() || !answer->has_file) return;
  // A damaged file is better than none, but replaces none. One that is of no use must not hold up others.
  if (!answer->is_readable || (!archive_.Lacks(file) && !Archive::Unpack(file, answer->contents).is_whole)) {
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
      std::optional<Bytes> contents = archive_.Read(*question.file);
      answer.is_readable = contents.has_value();
      answer.contents = std::move(contents).value_or(Bytes());
      answer.has_file = archive_.Has(*question.file);
    } else {
      {  // First, so that a file that comes meanwhile is in one of the two lists.
        const std::lock_guard lock(mutex_);
        answer.offered = {offered_.begin(), offered_.end()};
      }
      answer.inventory = archive_.List(question.known_edition);
      answer.inventory.at_work = RunsOf(seen.at_work);
      if (seen.sole_files) answer.sole_files = *seen.sole_files;
    }
    return answer;
  });
}

// The disk may hang, and the caller must not.
ArchiveOfferReply Archivist::TakeOffer(ArchiveOffer offer) {
  constexpr Duration kPatience = 2s;
  if (!is_open_ || writer_.unfinished() > 2) return {};
  const auto reply = std::make_shared<std::promise<ArchiveOfferReply>>();
  std::future<ArchiveOfferReply> taken = reply->get_future();
  writer_.Push([this, reply, offer = std::move(offer)] {
    if (offer.given && archive_.Lacks(*offer.given)) Store(*offer.given, offer.contents);
    Expect(offer.files);
    const bool is_shared_now = Now() < all_shared_at_.load() + 3 * kIdleArchiveStep;
    const auto theirs = is_shared_now ? mates() : std::make_shared<const Archive::Inventory>();
    reply->set_value(ReplyToOffer(offer, archive_, *theirs));
  });
  return taken.wait_for(kPatience) == std::future_status::ready ? taken.get() : ArchiveOfferReply();
}

// The mate may lack it, so its earlier word that it has all counts no longer.
void Archivist::Store(const Archive::File& file, ByteView contents) {
  absl::Status status = archive_.CheckRoom(file, sight().wal_room);
  if (status.ok()) status = archive_.Add(Now(), file, contents);
  if (!status.ok()) return Warn(status);
  has_files_ = true;
  changed_at_ = Now();
  all_shared_at_ = kLongAgo;
}

void Archivist::Warn(const absl::Status& failure) {
  if (failure.ok() || Now() < warned_at_.load() + kWarnOfArchiveEvery) return;
  warned_at_ = Now();
  log_.Write(Severity::kWarning, "retained_reads_unsaved",
             fmt::format("This machine cannot keep more retained reads: {}.", std::string(failure.message())));
}

}  // namespace hitless::host
