#pragma once

#include <array>
#include <deque>

#include "host/arbiter/etcd_member.h"

namespace hitless::host::arbiter {

// Each pair has an order of its own. That spreads a fleet over the members, and a lost member's share over the others.
std::vector<std::string> InOrderOfAsking(const Config& config);

// Asks etcd's members in turn without waiting for any to fail, since a dead machine does not refuse: it says nothing.
// The first answer wins, and its member is asked first next time.
//
// A cluster that is slow for its load would stay slow if a whole fleet asked every member. So a member counts as
// silent only when it takes twice as long as the quickest of the last few calls did.
class EtcdCluster {
 public:
  using Attempt = std::function<void(EtcdMember&, EtcdMember::Done)>;

  static absl::Status Check(const Config& config);
  explicit EtcdCluster(const Config& config);

  // From any thread. Another member joins in whenever one fails, and up to a majority after each `timeout`, or the
  // configuration's if that is longer.
  void Ask(Duration timeout, Attempt attempt, EtcdMember::Done done);
  // Soon after the first answer, sends every member `read` now and then, which keeps connections and the token alive.
  void KeepWarm(std::string read);
  bool AreAllPolling() const;  // only within an attempt

 private:
  struct Call;

  void End(Call& call, absl::StatusOr<nlohmann::json> result);
  void TryNext(const std::shared_ptr<Call>& call);
  void OnAttemptEnded(const std::shared_ptr<Call>& call, size_t member, absl::StatusOr<nlohmann::json> result);
  void Warm(EtcdMember& member, const std::string& read);

  const Duration least_timeout_;
  EtcdLogin login_;
  std::deque<EtcdMember> members_;
  size_t preferred_ = 0;
  std::array<Duration, 4> latest_waits_{};
  std::function<void()> on_first_answer_;
  HttpLoop loop_;  // last, so that its thread ends first
};

}  // namespace hitless::host::arbiter
