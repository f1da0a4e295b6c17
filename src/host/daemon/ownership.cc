#include "host/daemon/ownership.h"

#include <fmt/format.h>

#include <fstream>

#include "host/daemon/block_note.h"
#include "host/kernel/inspection.h"
#include "host/retained/hand_in.h"
#include "host/spool/disk_folder.h"
#include "host/system/durable_file.h"
#include "host/wal/wal_folder.h"
#include "spool/traces.h"

namespace hitless::host {
namespace {

constexpr char kPairFile[] = "pair";
constexpr char kLonePairFile[] = "pair-without-mate";  // in its place, until a mate has been heard
constexpr char kArbiterFile[] = "arbiter";
constexpr char kSideFile[] = "side";

std::string ReadSideNote(const Config& config) {
  std::string note;
  std::getline(std::ifstream(config.state_dir / kSideFile), note);
  return note;
}

std::string SideNoteOf(const Config& config, Side side) {
  return fmt::format("{} {}", side == Side::kA ? "first" : "second", config.self().management.ToString());
}

// A file that a power cut has left unfinished has no end of line, and says nothing.
std::optional<std::string> ReadName(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string pair;
  return std::getline(file, pair) && !file.eof() && IsName(pair) ? std::optional(pair) : std::nullopt;
}

std::filesystem::path OwnerFile(const std::filesystem::path& state_dir) {
  return state_dir / (HasOwnershipNote(state_dir) ? kPairFile : kLonePairFile);
}

bool MayHaveWal(const std::filesystem::path& state_dir) {
  const auto wal = WalFolder::Survey(state_dir);
  return !wal.ok() || !wal->segments.empty() || !wal->unreadable.empty();
}

// Neither a WAL nor a spool names its pair. What cannot be listed may be either.
bool MayHoldMessages(const std::filesystem::path& state_dir) {
  const auto spools = DiskFolder(SpoolPath(state_dir)).List();
  return MayHaveWal(state_dir) || !spools || !spools->empty();
}

std::filesystem::path PathOfStowedTraces(const std::filesystem::path& state_dir, const std::string& pair) {
  return state_dir / ("traces-" + pair);
}

// One address is enough: the other network may still be coming up.
bool IsHere(const Machine& machine) {
  return kernel::IsLocalAddress(*machine.link) || kernel::IsLocalAddress(machine.management);
}

}  // namespace

std::optional<std::string> ReadOwner(const std::filesystem::path& state_dir) { return ReadName(OwnerFile(state_dir)); }

absl::Status CheckSide(const Config& config) {
  if (config.node.pair.single || ReadSideNote(config) != SideNoteOf(config, Other(config.node.pair.side)))
    return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("this machine's name has sorted {} its mate's so far, and the pair's state depends on that. Give the "
                  "nodes names that sort as the old ones did. If the pair is to begin anew, remove {}",
                  config.node.pair.side == Side::kA ? "after" : "before", (config.state_dir / kSideFile).string()));
}

absl::Status NoteSide(const Config& config) {
  const std::string note = SideNoteOf(config, config.node.pair.side);
  return ReadSideNote(config) == note ? absl::OkStatus() : ReplaceFile(config.state_dir / kSideFile, note + '\n');
}

absl::Status CheckOwnership(const Config& config) {
  if (const auto owner = ReadOwner(config.state_dir); owner && *owner != config.pair) {
    const std::string cure =
        MayHoldMessages(config.state_dir)
            ? fmt::format(
                  "Its WAL or spools may hold that pair's messages, so give the new pair another state_dir. "
                  "If it is the same pair under a new name, remove {}",
                  OwnerFile(config.state_dir).string())
            : "If the machine is to change pairs, run `hitless clean` first";
    return absl::FailedPreconditionError(
        fmt::format("{} belongs to the pair {}, but the configuration says pair = \"{}\". {}",
                    config.state_dir.string(), *owner, config.pair, cure));
  }
  if (absl::Status side = CheckSide(config); !side.ok()) return side;
  // With spares the record says whose the addresses are, and the gateway adds them.
  if (config.node.pair.single || config.spares || IsHere(config.self())) return absl::OkStatus();
  const Machine& self = config.self();
  const std::string cure = IsHere(config.mate()) ? fmt::format("It has those of {}, so mend `node`", config.mate().name)
                                                 : "Mend the file, or bring the networks up first";
  return absl::FailedPreconditionError(fmt::format("this machine is not node {}: it has neither {} nor {}. {}",
                                                   self.name, self.link->ToString(), self.management.ToString(), cure));
}

absl::Status AdoptRetainedReads(const Config& config) {
  if (ReadOwner(config.state_dir) || !MayHoldMessages(config.state_dir)) return absl::OkStatus();
  const std::filesystem::path own = ArchivePath(config.state_dir, config.pair);
  std::vector<std::string> former = DiskFolder(config.state_dir).List().value_or(std::vector<std::string>());
  std::erase_if(former, [&](const auto& name) { return !name.starts_with(kArchivePrefix) || name == own.filename(); });
  if (former.empty()) return absl::OkStatus();
  std::error_code error;
  if (former.size() == 1) std::filesystem::rename(config.state_dir / former.front(), own, error);
  if (former.size() == 1 && !error) return SyncFolder(config.state_dir);
  return absl::FailedPreconditionError(
      fmt::format("{} has retained reads in {}. Move the files that this pair has kept under a former name into {}, "
                  "and those folders out of state_dir",
                  config.state_dir.string(), fmt::join(former, " and "), own.string()));
}

absl::Status NoteOwnership(const std::filesystem::path& state_dir, const std::string& pair, bool has_heard_mate) {
  const std::filesystem::path file = has_heard_mate ? state_dir / kPairFile : OwnerFile(state_dir);
  const absl::Status status = ReadName(file) == pair ? absl::OkStatus() : ReplaceFile(file, pair + '\n');
  std::error_code never_written;
  if (status.ok() && has_heard_mate) std::filesystem::remove(state_dir / kLonePairFile, never_written);
  return status;
}

bool HasOwnershipNote(const std::filesystem::path& state_dir) { return ReadName(state_dir / kPairFile).has_value(); }

ArbiterNote ReadArbiterNote(const std::filesystem::path& state_dir) {
  std::ifstream file(state_dir / kArbiterFile);
  ArbiterNote note;
  file >> note.store;
  for (std::string endpoint; file >> endpoint;) note.endpoints.push_back(endpoint);
  return note.endpoints.empty() ? ArbiterNote{} : note;
}

absl::Status WriteArbiterNote(const std::filesystem::path& state_dir, const ArbiterNote& note) {
  return ReplaceFile(state_dir / kArbiterFile, fmt::format("{} {}\n", note.store, fmt::join(note.endpoints, " ")));
}

bool MayBeginAlone(const std::filesystem::path& state_dir) {
  std::error_code absent;
  if (!std::filesystem::remove(state_dir / kAloneFile, absent)) return false;
  SyncFolder(state_dir).IgnoreError();
  return true;
}

void StowTraces(const std::filesystem::path& state_dir) {
  DiskFolder spools(SpoolPath(state_dir));
  const auto is_trace = [&](const std::string& name) {
    const std::optional<spool::SpoolId> id = spool::IdOfFile(name);
    return id && spool::IsTrace(spool::ReadIndex(spools, *id));
  };
  const std::optional<std::string> owner = ReadOwner(state_dir);
  const std::vector<std::string> names = spools.List().value_or(std::vector<std::string>());
  if (!owner || names.empty() || MayHaveWal(state_dir) || !std::ranges::all_of(names, is_trace)) return;
  std::error_code then_the_folder_stays_that_pairs;
  std::filesystem::rename(SpoolPath(state_dir), PathOfStowedTraces(state_dir, *owner),
                          then_the_folder_stays_that_pairs);
  SyncFolder(state_dir).IgnoreError();
}

absl::Status RestoreTraces(const Config& config) {
  const std::filesystem::path stowed = PathOfStowedTraces(config.state_dir, config.pair);
  std::error_code error;
  if (!exists(stowed, error) || ReadOwner(config.state_dir).value_or(config.pair) != config.pair ||
      MayHoldMessages(config.state_dir))
    return absl::OkStatus();
  if (absl::Status noted = NoteOwnership(config.state_dir, config.pair, /*has_heard_mate=*/false); !noted.ok())
    return noted;
  std::filesystem::rename(stowed, SpoolPath(config.state_dir), error);
  return error ? absl::UnavailableError(fmt::format("cannot move {}: {}", stowed.string(), error.message()))
               : SyncFolder(config.state_dir);
}

void ForgetOwnership(const std::filesystem::path& state_dir) {
  std::error_code never_written;
  std::filesystem::remove(state_dir / kArbiterFile, never_written);
  RemoveUnusedWalFiles(state_dir);
  if (MayHoldMessages(state_dir)) return;
  for (const char* file : {kPairFile, kLonePairFile, kSideFile, kBlocksFile})
    std::filesystem::remove(state_dir / file, never_written);
}

}  // namespace hitless::host
