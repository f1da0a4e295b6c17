#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "base/names.h"
#include "base/time.h"

// The checks on which "protected" rests. Heartbeats carry them by position, so a new one goes at the end.
namespace hitless::pair {

enum class Check : uint8_t {
  kPeers,
  kLoss,
  kSomePeers,
  kLightLoss,
  kApplication,
  kDisk,
  kFence,
  kAddress,
  kBfd,
  kRoute,
  kListeners,
  kKeys,
  kLimits,
  kUdpPort,
  kUnconfirmed,
  kUnsavedSpool,
  kArbiter,
  kLinkRate,
  kPort,
  kWayIn,
  kOwnRoute,
  kNetwork,
  kHook,
  kUnsavedReads,
  kAdoption,
};

// What a machine that does not pass a check would lack if it served alone, from least to most.
enum class Lack : uint8_t {
  kNothing,     // The check is about something else than serving.
  kSafeguard,   // It would serve, but the failure that left it alone might not be hitless.
  kSomeCalls,   // Some traffic would wait or fail.
  kMostCalls,   // Much would, but associations would survive.
  kEverything,  // Every association would end.
};

struct CheckRules {
  const char* name;
  bool names_role;  // It is shown as "primary-NAME" or "standby-NAME".
  Lack lack;
  const char* if_failed;    // with "{0}" for the machine's role, and "{1}" for its mate's
  const char* if_untested;  // likewise; null for a check that is made all the time
};

inline constexpr std::array kChecks = std::to_array<CheckRules>({
    {"peers", true, Lack::kEverything, "the {0} does not reach the peers",
     "the {0} has yet to show that it reaches the peers"},
    {"loss", true, Lack::kMostCalls, "the {0}'s way to the peers loses many packets, or the large ones", nullptr},
    {"some-peers", true, Lack::kSomeCalls,
     "the {0} does not reach some peers, or some of their addresses, that the {1} does",
     "the {0} has not lately shown that it reaches every peer"},
    {"light-loss", true, Lack::kSomeCalls, "the {0}'s way to the peers loses more packets than the {1}'s", nullptr},
    {"application", true, Lack::kMostCalls, "an application does not reach the {0}", nullptr},
    {"disk", true, Lack::kSomeCalls, "the {0}'s disk could not take a WAL",
     "the {0}'s disk has not lately shown that it can take a WAL"},
    {"fence", true, Lack::kSafeguard, "the {0}'s fence or rules have been removed", nullptr},
    {"address", true, Lack::kMostCalls, "the {0} has no address or no socket for some associations", nullptr},
    {"bfd", true, Lack::kSafeguard, "BFD is not up between the {0} and a router", nullptr},
    {"route", true, Lack::kSafeguard,
     "a router does not answer the {0}'s pings, or has not taken its route to the {1}'s address",
     "the {0} has not lately tried its route to the {1}'s address"},
    {"listeners", false, Lack::kMostCalls, "the {0} has other listeners or dials than the {1}", nullptr},
    {"keys", false, Lack::kMostCalls, "the {0} has other application keys than the {1}", nullptr},
    {"limits", false, Lack::kSomeCalls,
     "the {0} has other limits, peers, permits or applications' settings than the {1}", nullptr},
    {"udp-port", false, Lack::kSomeCalls,
     "the {0} has another ports.sctp_udp than the {1}, so peers would not reach an adopted address", nullptr},
    {"unconfirmed", false, Lack::kSafeguard, "some peers have yet to confirm the address of the machine that was away",
     nullptr},
    {"unsaved-spool", false, Lack::kNothing,
     "the {0} has a spool that the {1}'s disk lacks, or has yet to read its folder of them", nullptr},
    {"arbiter", false, Lack::kNothing, "the arbiter does not answer the {0}",
     "the arbiter has not lately answered the {0}"},
    {"link-rate", false, Lack::kNothing,
     "messages have been waiting for seconds, because the link or the {1} is too slow for the load", nullptr},
    {"port", true, Lack::kSafeguard, "the {1}'s probes, or the large ones, do not reach the {0}'s service port",
     nullptr},
    {"way-in", true, Lack::kSafeguard, "a peer that takes only the {1}'s address does not reach the {0}",
     "the {0} has yet to show that a peer which takes only the {1}'s address reaches it"},
    {"own-route", true, Lack::kSafeguard, "a router sends the {0}'s packets to the {1}", nullptr},
    {"network", false, Lack::kSafeguard,
     "a signaling network is down, so after a crash the peers would try its addresses before they found the survivor",
     nullptr},
    {"hook", true, Lack::kSafeguard, "the {0}'s steering hook fails",
     "the {0}'s steering hook has not lately been checked"},
    {"unsaved-reads", false, Lack::kNothing, "the {0} has retained reads that the {1}'s disk may lack", nullptr},
    {"adoption", true, Lack::kSafeguard, "the {0} could not use the {1}'s address with some peers, and can use its own",
     "the {0} has yet to show that it could use the {1}'s address"},
});

constexpr const CheckRules& RulesOf(Check check) { return kChecks[static_cast<size_t>(check)]; }

enum class Result : uint8_t {
  kNotNeeded,      // as a route on a site without routers
  kUntested,       // It is needed, and has no result within its age.
  kNothingToTest,  // No peer answers either machine, or none has an association. So no call depends on it.
  kPassed,
  kFailed,
};
inline constexpr std::array kResultNames = {"not-needed", "untested", "nothing-to-test", "passed", "failed"};

// One check of one machine. Times are in tenths of a second, because any change in them costs a heartbeat.
class Finding {
 public:
  static constexpr Duration kLongest = UINT16_MAX * 100ms;  // also the age of a check that has never passed

  Finding() = default;
  // `age`: since it last passed. `lasts`: for how long a pass counts, and so how long a new fault can go unseen.
  Finding(Result result, Duration age, Duration lasts)
      : result_(result), age_(Tenths(age)), lasts_(Tenths(lasts + kTenth - 1ns)) {}

  // A result that this version does not know is no pass.
  Result result() const { return result_ <= Result::kFailed ? result_ : Result::kUntested; }
  Duration age() const { return age_ * kTenth; }
  Duration lasts() const { return lasts_ * kTenth; }
  bool is_flaw() const { return result() == Result::kUntested || result() == Result::kFailed; }
  void ExpireIfOld() {
    if (result_ == Result::kPassed && age_ > lasts_) result_ = Result::kUntested;
  }

  friend bool operator==(const Finding&, const Finding&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.result_, self.age_, self.lasts_); }

 private:
  static constexpr Duration kTenth = 100ms;
  static uint16_t Tenths(Duration time) {
    return static_cast<uint16_t>(std::clamp<int64_t>(time / kTenth, 0, UINT16_MAX));
  }

  Result result_ = Result::kNotNeeded;
  uint16_t age_ = 0;
  uint16_t lasts_ = 0;
};

// All the checks of one machine. A mate of another version may have more of them, or fewer.
class Findings {
 public:
  using List = absl::InlinedVector<Finding, kChecks.size()>;

  Finding operator[](Check check) const {
    return static_cast<size_t>(check) < list_.size() ? list_[static_cast<size_t>(check)] : Finding();
  }
  void Set(Check check, Finding finding) {
    list_.resize(std::max(list_.size(), kChecks.size()));
    list_[static_cast<size_t>(check)] = finding;
  }
  void Note(Check check, bool passed, Duration age = 0s, Duration lasts = 0s) {
    Set(check, {passed ? Result::kPassed : Result::kFailed, age, lasts});
  }
  List& list() { return list_; }
  const List& list() const { return list_; }

  friend bool operator==(const Findings&, const Findings&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.list_); }

 private:
  List list_;
};

// What a primary's heartbeats carry of its health::Verdict.
struct Judgement {
  Side primary = Side::kA;
  std::optional<std::string> why_out_of_sync = "this node has just started";
  std::array<Findings, 2> findings;  // by Side

  friend bool operator==(const Judgement&, const Judgement&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.primary, self.why_out_of_sync, self.findings[0], self.findings[1]);
  }
};

}  // namespace hitless::pair
