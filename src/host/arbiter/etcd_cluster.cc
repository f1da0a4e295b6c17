#include "host/arbiter/etcd_cluster.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <random>

#include "host/arbiter/arbiter.h"
#include "host/system/clock.h"
#include "host/system/errors.h"
#include "host/system/secure_random.h"

namespace hitless::host::arbiter {
namespace {

using Json = nlohmann::json;

constexpr Duration kWarmEvery = 20s;  // to twice that: well within a token's five minutes, and a firewall's memory
constexpr int kWarmConnections = 2;   // to each member: one for a read that is stuck, and one for the swap
constexpr Duration kFirstWarmWithin = 5s;
// If a majority is silent, etcd is busy or cannot answer at all, and asking the others at once only makes it busier.
constexpr Duration kTimeoutWithMajority = 500ms;

}  // namespace

struct EtcdCluster::Call {
  Duration timeout;
  Attempt attempt;
  EtcdMember::Done done;  // empty once called
  Instant asked_at = Now();
  size_t first = 0;
  size_t started = 0;
  std::vector<std::string> failures;

  absl::Status Failure() const { return absl::UnavailableError(fmt::format("etcd: {}", fmt::join(failures, "; "))); }
};

std::vector<std::string> InOrderOfAsking(const Config& config) {
  std::vector<std::string> urls = config.endpoints;
  std::shuffle(urls.begin(), urls.end(), std::mt19937(Crc32c(AsBytes(config.pair))));
  return urls;
}

absl::Status EtcdCluster::Check(const Config& config) {
  if (config.endpoints.empty()) return absl::InvalidArgumentError("name at least one of etcd's endpoints");
  for (const std::string& url : config.endpoints) {
    const bool may_be_plain = config.ca_file.empty() && config.certificate_file.empty();
    if (HostOf(url).empty() || !(url.starts_with("https://") || (url.starts_with("http://") && may_be_plain))) {
      return absl::InvalidArgumentError(fmt::format("write etcd's endpoint \"{}\" as https://host:port", url));
    }
  }
  if (ExposesPassword(config) && !config.password_may_be_clear) {
    return absl::InvalidArgumentError("the password would travel in clear; use https://, or say --etcd-in-clear");
  }
  for (const std::string& file : {config.ca_file, config.certificate_file, config.private_key_file}) {
    if (!file.empty() && access(file.c_str(), R_OK) != 0) return SystemError("read " + file);
  }
  return absl::OkStatus();
}

EtcdCluster::EtcdCluster(const Config& config) : least_timeout_(config.timeout), login_(config, loop_), loop_(config) {
  for (const std::string& url : InOrderOfAsking(config)) {
    members_.emplace_back(url.substr(0, url.find_last_not_of('/') + 1), login_, loop_);
  }
}

void EtcdCluster::Ask(Duration timeout, Attempt attempt, EtcdMember::Done done) {
  const auto call =
      std::make_shared<Call>(Call{std::max(timeout, least_timeout_), std::move(attempt), std::move(done)});
  loop_.After(0s, [this, call] {
    call->first = preferred_;
    TryNext(call);
  });
  loop_.After(kGiveUpAfter, [this, call] {
    if (!call->done) return;
    preferred_ = (call->first + call->started) % members_.size();
    call->failures.push_back("no answer in time; is a majority of its members up?");
    End(*call, call->Failure());
  });
}

void EtcdCluster::End(Call& call, absl::StatusOr<Json> result) {
  // A quick failure shows nothing of the load: it is what a member gives that is still busy with an earlier call.
  const Duration waited = Now() - call.asked_at;
  if (result.ok() || waited >= kGiveUpAfter) {
    std::shift_right(latest_waits_.begin(), latest_waits_.end(), 1);
    latest_waits_.front() = waited;
  }
  std::exchange(call.done, nullptr)(std::move(result));
}

void EtcdCluster::TryNext(const std::shared_ptr<Call>& call) {
  if (!call->done || call->started == members_.size()) return;
  const size_t member = (call->first + call->started++) % members_.size();
  const bool asked_majority = call->started > members_.size() / 2;
  const Duration timeout = asked_majority ? kTimeoutWithMajority : call->timeout;
  loop_.After(std::max(timeout, 2 * std::ranges::min(latest_waits_)), [this, call] { TryNext(call); });
  call->attempt(members_[member],
                [this, call, member](absl::StatusOr<Json> result) { OnAttemptEnded(call, member, std::move(result)); });
}

void EtcdCluster::OnAttemptEnded(const std::shared_ptr<Call>& call, size_t member, absl::StatusOr<Json> result) {
  if (!call->done) return;
  if (!result.ok()) {
    call->failures.emplace_back(result.status().message());
    return call->failures.size() == members_.size() ? End(*call, call->Failure()) : TryNext(call);
  }
  preferred_ = member;
  if (on_first_answer_) std::exchange(on_first_answer_, nullptr)();
  End(*call, std::move(result));
}

bool EtcdCluster::AreAllPolling() const { return std::ranges::all_of(members_, &EtcdMember::is_polling); }

void EtcdCluster::KeepWarm(std::string read) {
  loop_.After(0s, [this, read] {
    on_first_answer_ = [this, read] {
      for (EtcdMember& member : members_) {
        loop_.After(RandomUpTo(kFirstWarmWithin), [this, &member, read] { Warm(member, read); });
      }
    };
  });
}

void EtcdCluster::Warm(EtcdMember& member, const std::string& read) {
  for (int count = 0; count < kWarmConnections; ++count) member.Transact(read, [](absl::StatusOr<Json>) {});
  loop_.After(kWarmEvery + RandomUpTo(kWarmEvery), [this, &member, read] { Warm(member, read); });
}

}  // namespace hitless::host::arbiter
