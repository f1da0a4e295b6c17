#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <memory>
#include <optional>
#include <string>

#include "base/event_log.h"
#include "host/system/poller.h"

struct nft_ctx;

namespace hitless::host::kernel {

// Rules of nftables, one to a line. The first two are for what the host sends.
struct OutputRules {
  struct AfterTracking {
    std::string inbound, outbound;
  };

  std::string table;
  std::string inet;
  std::string arp;               // A kernel may be built without tables for ARP, and then goes without these.
  AfterTracking after_tracking;  // A kernel without connection tracking goes without these.
};

// Keeps rules in force through whatever a firewall does, and beyond the end of this process.
//
// No one table does both. A flush passes over a table that has an owner, but that ends with its owner. So the rules
// are there twice: in such a table, and in an ordinary one, which is put back as soon as the kernel reports a change.
class KeptTables {
 public:
  // It replaces the ordinary table of an earlier process, in one step. `log` is called from another thread.
  static absl::StatusOr<std::unique_ptr<KeptTables>> Install(OutputRules rules, EventLog& log);
  // These two are about the ordinary table. The second gives nothing if we may not look.
  static absl::Status Remove(const std::string& table);
  static std::optional<bool> HasRules(const std::string& table, ptrdiff_t at_least = 1);

  bool damaged() const { return damaged_; }  // The ordinary table is gone, and cannot be put back.

 private:
  KeptTables(OutputRules rules, EventLog& log);
  absl::Status Write(const std::string& table, const char* flags);
  Instant PutBack(Instant now);

  OutputRules rules_;  // of the ordinary table, once it is installed
  EventLog& log_;
  // Its socket is the owner. libnftables ends the process if it cannot open one, so it is opened only once.
  const std::unique_ptr<nft_ctx, void (*)(nft_ctx*)> nft_;
  FileDescriptor changes_;
  std::atomic<bool> damaged_ = false;
  std::optional<Poller> poller_;  // of its own, as changing nftables takes long enough to delay a takeover's addresses
};

}  // namespace hitless::host::kernel
