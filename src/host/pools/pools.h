#pragma once

#include <nlohmann/json.hpp>
#include <set>

#include "host/admin/server.h"
#include "host/pools/pool_thread.h"

namespace hitless::host {

// The proxies of a gateway's pools. Any thread may call it, but only the last four calls are brief enough for the loop.
class Pools {
 public:
  explicit Pools(EventLog& log) : log_(log) {}

  // Starts or changes each. One that the file no longer has is *retired*: it goes on without backends, and so closes
  // its peers.
  absl::Status Follow(const Config& config);
  // The same for one that the pair has stored, and that this process has never had in its file.
  void Retire(const std::string& name);
  void End(const std::string& name);  // if it is still retired
  // The body is {"pool": NAME, "verb": VERB, "backend": NAME}, and for `add` also "address" and "weight".
  AdminReply Execute(const AdminRequest& request);

  void SetBesidePrimary(bool is_beside_primary);
  void SetFormat(FormatLevel format);  // of the log
  std::vector<PoolReport> reports() const;
  bool Runs(const std::string& name) const { return Find(name) != nullptr; }
  std::set<std::string> retired() const;

 private:
  std::shared_ptr<PoolThread> Find(const std::string& name) const;
  absl::Status Start(const proxy::PoolSettings& pool);

  EventLog& log_;
  std::mutex changing_;  // for the next one
  Config config_;
  mutable std::mutex mutex_;  // for the next three
  std::set<std::string> retired_;
  std::map<std::string, std::shared_ptr<PoolThread>> threads_;
  std::atomic<FormatLevel> format_ = kOldestFormat;
  bool is_beside_primary_ = false;
};

inline constexpr std::array kBackendModeNames = {"serving", "draining", "emptying", "removed"};
inline constexpr std::array kBackendHealthNames = {"unknown", "healthy", "refusing", "silent"};

nlohmann::ordered_json ToJson(std::span<const PoolReport> reports);

}  // namespace hitless::host
