#pragma once

#include <absl/status/statusor.h>

#include "host/config/config.h"

// The subcommands. Each is a file with one function, given options that main.cc has parsed.
namespace hitless::cli {

enum class Exit {
  kDone = 0,
  kFailed = 1,           // or refused
  kBadUsage = 2,         // in the command line or the configuration
  kUnprotected = 3,      // the two `status` commands: all answer, but some pair would not survive a failure
  kUnserved = 4,         // likewise: messages wait for an application that is stalled, or for `status` not attached
  kPartlyProtected = 5,  // likewise: nothing worse holds, but some pair has a caveat
};

enum class Format { kText, kJson };

// main.cc reports an error in the chosen format: InvalidArgument as kBadUsage, and any other as kFailed.
using Outcome = absl::StatusOr<Exit>;

Outcome Run(const host::Config& config);
Outcome Check(const host::Config& config);
Outcome Clean(const host::Config& config, Format format);
Outcome Bird(const host::Config& config);
Outcome GuardBird(const host::Config& config);
Outcome Status(const host::Config& config, bool watch, Format format);
// Until the pair is redundant. `file` is as it was read, whichever side this machine holds.
Outcome Wait(const host::Config& file, std::optional<double> timeout_s, Format format);
Outcome Switchover(const host::Config& config, const std::string& to, bool force, Format format);
Outcome Drain(const host::Config& config, bool force, Format format);
// No reason ends it.
Outcome Maintenance(const host::Config& config, const std::optional<std::string>& reason, bool force, Format format);
Outcome LogLevel(const host::Config& config, const std::string& level, Format format);
Outcome HandOver(const host::Config& config, const std::string& application, Format format);
Outcome Reclaim(const host::Config& config, bool force, Format format);
Outcome History(const host::Config& config, Format format);
Outcome Reload(const host::Config& config, bool dry_run, Format format);
Outcome Doctor(const host::Config& config, Format format);

// Chooses the associations that match every part that is given.
struct Selection {
  std::vector<uint64_t> ids;
  std::string peer;   // a name, an address or a network
  uint16_t port = 0;  // at either end
  std::string application;
  std::string group;
  bool exposed = false;

  friend bool operator==(const Selection&, const Selection&) = default;
};
Outcome Associations(const host::Config& config, const Selection& selection, Format format);

Outcome Peers(const host::Config& config, Format format);

// One association by its id, or a peer's: all of them, or those between certain ports.
struct Target {
  uint64_t id = 0;
  std::string peer;  // a name or an address
  uint16_t peer_port = 0;
  uint16_t local_port = 0;
};
// `verb` is "block", "unblock" or "reset".
Outcome Direct(const host::Config& config, const std::string& verb, const Target& target, Format format);

struct CaptureOptions {
  std::string file;
  size_t packets = 0;  // these two: zero for no limit
  double seconds = 0;
  std::string mate;  // runs `hitless` on the other machine
};
Outcome Capture(const host::Config& config, const Selection& selection, const CaptureOptions& options, Format format);

struct MailboxOptions {
  std::string application;
  std::vector<std::string> names;  // none for all, though a command that changes them needs `all` for that
  bool all = false;
  uint64_t association = 0;  // to feed them on; zero for the one that has their addresses and ports
  bool waiting = false;      // those that wait for the application, and not those that are set aside
  bool retained = false;     // also all copies of what its programs have read; for a drop, only those
  bool set_aside = false;    // no copies at all
  bool force = false;        // Every program that was replaced has ended.
};
// `verb` is "list", "export", "skip", "feed", "drop" or "import".
Outcome Mailbox(const host::Config& config, const std::string& verb, const MailboxOptions& options);

struct BackendOptions {
  std::string pool;  // empty for the only one
  std::string backend;
  std::string address;  // these two, to add one
  uint32_t weight = 1;
  bool force = false;
  std::optional<double> timeout_s;
};
// `verb` is "list", "add", "drain", "resume" or "remove".
Outcome Backends(const host::Config& config, const std::string& verb, BackendOptions options, Format format);

struct SpoolOptions {
  std::vector<std::string> ids;  // none for all
  std::string format = "jsonl";  // or "pcap"
  std::string file = "-";
  std::string machine;  // to give up
};
Outcome SpoolList(const host::Config& config, Format format);
Outcome SpoolExport(const host::Config& config, const SpoolOptions& options);
Outcome SpoolRemove(const host::Config& config, const SpoolOptions& options, Format format);
Outcome SpoolGiveUp(const host::Config& config, const std::string& machine, Format format);

struct InitOptions {
  std::string pair;
  std::string folder;
  std::vector<std::array<std::string, 2>> service;  // for each network, by Side
  std::array<std::string, 2> link;                  // these two by Side
  std::array<std::string, 2> management;
  std::vector<std::string> interfaces;             // one for all networks, or one for each
  std::vector<std::array<std::string, 2>> router;  // like `service`; these three for a routed site
  uint32_t local_as = 0;
  uint32_t router_as = 0;
  std::array<std::string, 2> spares;  // the interfaces of the link and of the management network
  std::string steering;               // if empty, adoption wherever there is an interface to adopt on
  std::string embedded;
  std::vector<std::string> etcd;
  std::string etcd_ca_file;
  // Writes `password_in_clear`: see host::ArbiterConfig for when to turn it on.
  bool etcd_in_clear = false;
  int instance = 0;  // of several pairs on the same machines
  std::string state_dir, run_dir;
  std::string application;
  std::vector<std::string> backends;  // If there are any, `application` names their pool.
  uint16_t port = 2905;
  std::string transport = "ip";
};
Outcome Init(InitOptions options, Format format);

struct SpareOptions {
  std::vector<std::filesystem::path> pairs = {"/etc/hitless/pairs"};
  std::string name;
  bool print_bird = false;
};
Outcome Spare(const SpareOptions& options);

struct ArbiterOptions {
  std::string listen;
  std::string data;
  std::string key_file;
  std::string key_dir;
  // Tells the gateways that the records have gone back in time, so that they do not believe them. That gain has no
  // figure. Off because every pair then goes through a reset of its arbiter. Give it once, after restoring the folder
  // from a copy. See journal/arbiter.md.
  bool new_identity = false;
};
Outcome Arbiter(const ArbiterOptions& options);
Outcome PrintDerivedKey(const std::filesystem::path& pair_key_file, std::string_view purpose);

struct FleetOptions {
  host::ArbiterConfig etcd;
  std::string pairs = "*";          // a shell pattern
  std::filesystem::path key_dir;    // for the commands that need each pair's admin key
  std::filesystem::path inventory;  // the names of the pairs that there should be, one to a line
};
Outcome FleetStatus(const FleetOptions& options, bool only_spares, Format format);
Outcome FleetFind(const FleetOptions& options, const std::string& peer, Format format);
Outcome FleetTargets(const FleetOptions& options, bool of_spares);

struct ProcedureOptions {
  std::string command;  // of a roll
  size_t at_once = 1;
  double timeout_s = 120;
  double settle_s = 2;
  // As for the commands of one pair: see `force_` in main.cc.
  bool force = false;
  bool dry_run = false;
};
Outcome FleetRoll(const FleetOptions& fleet, const ProcedureOptions& options, Format format);
Outcome FleetReload(const FleetOptions& fleet, const ProcedureOptions& options, Format format);
Outcome FleetSwitchover(const FleetOptions& fleet, const std::vector<std::string>& off, const ProcedureOptions& options,
                        Format format);

}  // namespace hitless::cli
