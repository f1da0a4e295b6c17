#pragma once

#include "host/config/config.h"

// Whether a configuration is this machine's. A gateway that ran under a wrong name would hold an address that peers
// use, and abort their associations.
namespace hitless::host {

// It looks, and changes nothing.
absl::Status CheckOwnership(const Config& config);

// A node's side follows from the order of the two names. The record and the disks say which side has which copy, so a
// machine must keep its side when the nodes are renamed. CheckOwnership includes this.
absl::Status CheckSide(const Config& config);
absl::Status NoteSide(const Config& config);  // once the mate has borne it out

// A WAL or spools without a note are those of this pair under a former name. So are the retained reads beside them,
// which it moves to the present name's folder. Call it while state_dir is locked, before that folder is used.
absl::Status AdoptRetainedReads(const Config& config);

// Notes in state_dir which pair the machine serves. Call it only when the mate has borne that out or the node serves,
// so that a mistake in the first configuration is not written down.
absl::Status NoteOwnership(const std::filesystem::path& state_dir, const std::string& pair, bool has_heard_mate);
std::optional<std::string> ReadOwner(const std::filesystem::path& state_dir);
bool HasOwnershipNote(const std::filesystem::path& state_dir);  // of a machine that has heard a mate
// Notes which arbiter has the pair's record.
struct ArbiterNote {
  uint64_t store = 0;
  std::vector<std::string> endpoints;

  friend bool operator==(const ArbiterNote&, const ArbiterNote&) = default;
};
ArbiterNote ReadArbiterNote(const std::filesystem::path& state_dir);  // with no store, if there is none
absl::Status WriteArbiterNote(const std::filesystem::path& state_dir, const ArbiterNote& note);
// With a file of this name the operator says that no mate has a record anywhere. It counts for one start.
inline constexpr char kAloneFile[] = "begin-alone";
bool MayBeginAlone(const std::filesystem::path& state_dir);
// A machine that has lost its side keeps a trace (spool/traces.h), which has no message, and which no other pair may
// get. If the spools are all traces, this moves them out of the way, and the next start for that pair moves them back.
void StowTraces(const std::filesystem::path& state_dir);
absl::Status RestoreTraces(const Config& config);
// Removes the notes, but for those of the pair and the side while a WAL or a spool is there: no other pair may get
// those.
void ForgetOwnership(const std::filesystem::path& state_dir);

}  // namespace hitless::host
