#pragma once

#include <filesystem>
#include <mutex>
#include <thread>

#include "host/arbiter/arbiter.h"
#include "host/arbiter/embedded_server.h"
#include "host/system/file_descriptor.h"

namespace hitless::host::arbiter {

// A real arbiter, with a folder and a loopback address of its own.
class Server {
 public:
  Server();
  virtual ~Server();

  virtual void Start() = 0;  // returns once it serves
  virtual void Kill() = 0;
  virtual void RestoreFromCopy() = 0;  // as the runbook says; it runs before and after
  virtual Config ConfigFor(const std::string& pair) const;
  void Wipe() { std::filesystem::remove_all(folder_ / "data"); }
  void Run(const std::string& script) const;  // in the folder

 protected:
  std::filesystem::path folder_;
  std::string host_;
};

class Embedded : public Server, EventLog {
 public:
  ~Embedded() override { Kill(); }

  void Start() override { Start(Settings()); }
  void Start(const ServerConfig& settings);
  void Kill() override;
  void RestoreFromCopy() override;
  Config ConfigFor(const std::string& pair) const override;

  ServerConfig Settings() const;
  absl::StatusOr<std::unique_ptr<EmbeddedServer>> Open(const ServerConfig& settings);

 private:
  void Write(Severity, std::string_view, std::string_view) override {}

  FileDescriptor stop_;
  std::thread thread_;
};

class Etcd : public Server {
 public:
  explicit Etcd(size_t members = 1, bool tls = false,
                std::string timers = "--heartbeat-interval 30 --election-timeout 300");
  ~Etcd() override { Kill(); }

  void Start() override;
  void Kill() override;
  void RestoreFromCopy() override;
  Config ConfigFor(const std::string& pair) const override;

  void ConfineToOneCore() { has_one_core_ = true; }  // all members together, from their next start
  uint64_t CountLogins() const;                      // that its running members have begun
  void Signal(size_t member, int signal) const;
  void KillMember(size_t member);
  void StartMember(size_t member);  // returns at once
  size_t Leader() const;
  std::string Etcdctl() const;  // the command, with what it needs to connect

 private:
  std::string ClientUrl(size_t member) const;
  std::string Membership(size_t member) const;

  const bool tls_;
  const std::string timers_;
  bool has_one_core_ = false;
  std::string token_ = "first";
  std::vector<pid_t> members_;
};

absl::StatusOr<pair::Reading> TrySwap(Arbiter& arbiter, const pair::Reading& expected, const pair::Record& record);
pair::Record RecordOfEpoch(uint32_t epoch);

template <typename T>
T Must(absl::StatusOr<T> result) {
  if (!result.ok()) throw std::runtime_error(result.status().ToString());
  return *std::move(result);
}

}  // namespace hitless::host::arbiter
