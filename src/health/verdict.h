#pragma once

#include <optional>
#include <string>
#include <vector>

#include "pair/checks.h"

namespace hitless::health {

using pair::Check;
using pair::Findings;
using pair::Lack;
using pair::Result;

// The health of a pair. Each node measures, the primary alone judges, and its heartbeats carry this to the standby.
// Everything that acts on health, or shows it, reads this and has no rule of its own.
//
// A needed check that has not passed within its age is a *flaw*: it has failed, or it is untested. Those that compare
// the two machines' settings count against the standby. Planned work waits until the pair is *redundant*, which means
// that the standby is in sync and neither machine has a flaw.
//
//   unprotected:       the standby is out of sync, or a check has failed.
//   partly protected:  neither, but there is a *caveat*. Something is untested, or a failure would stall some peer for
//                      too long. No action of the pair's mends a caveat that is not also a flaw.
//   protected:         none of these.
class Verdict {
 public:
  enum class Standing : uint8_t { kUnprotected, kPartlyProtected, kProtected };
  static constexpr std::array kStandingNames = {"unprotected", "partly-protected", "protected"};

  struct Caveat {
    std::string_view name;  // one of kCaveatNames
    std::string description;
  };
  static constexpr auto kCaveatNames = std::to_array<std::string_view>(
      {"exposed", "untested", "way-in-untested", "peers-untested", "adoption-untested", "hook-untested"});

  Verdict() = default;
  explicit Verdict(pair::Judgement judgement);

  const pair::Judgement& judgement() const { return judgement_; }
  Standing standing() const;
  bool is_unprotected() const;
  bool is_redundant() const { return in_sync() && !has_flaw(); }  // whatever its caveats
  bool in_sync() const { return !judgement_.why_out_of_sync; }
  bool has_flaw() const;
  std::vector<Caveat> Caveats() const;  // none if it is unprotected
  // Those that a failure could stall for longer than is promised. NodeStatus::Fields says where this travels.
  uint32_t exposed_associations() const { return exposed_associations_; }
  void SetExposedAssociations(uint32_t count) { exposed_associations_ = count; }
  // For a standby that knows of a trouble of which its primary has yet to hear.
  void Doubt(std::string why);

  Side primary() const { return judgement_.primary == Side::kA ? Side::kA : Side::kB; }
  Side standby() const { return Other(primary()); }
  const Findings& of(Side side) const { return judgement_.findings[Index(side)]; }
  bool Fails(Side side, Check check) const { return of(side)[check].result() == Result::kFailed; }
  // Whether no probe has shown anything against that machine.
  bool ReachesAllPeers(Side side) const;
  // The most that it might lack if it served alone.
  Lack LackOf(Side side) const;
  // Whether the standby could carry the traffic. A disk that is no better than the primary's does not count.
  bool AllowsSwitchover() const;
  bool HasOnlyCopies(Side side) const;  // of spools or of retained reads
  // Whether its mate could carry on alone, and would lack none of those. The primary would hand over first.
  bool AllowsStopping(Side side) const;

  // As in `hitless status`: "standby-disk", or "listeners".
  static std::string NameOf(Check check, bool of_primary);
  std::vector<std::string> FlawNames() const;
  std::string DescribeFlaws() const;
  static std::string DescribeExposure(size_t associations);
  std::string WhyUnprotected() const;  // empty if it is redundant
  std::string_view Word() const { return kStandingNames[static_cast<size_t>(standing())]; }

  friend bool operator==(const Verdict&, const Verdict&) = default;

 private:
  // Calls `visit(rules, side)` for each check that nothing can test, and whose lack of a result is a caveat.
  void ForEachUntestable(const auto& visit) const;
  // Calls `visit(check, side)`, for the standby first.
  void ForEachFlaw(const auto& visit) const;

  pair::Judgement judgement_;
  uint32_t exposed_associations_ = 0;
};

}  // namespace hitless::health
