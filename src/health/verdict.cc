#include "health/verdict.h"

#include <fmt/format.h>

namespace hitless::health {
namespace {

using pair::CheckRules;
using pair::Finding;
using pair::kChecks;

// A later version has checks that this one does not know. They count all the same.
constexpr CheckRules kUnknownCheck = {"unknown", true, Lack::kSomeCalls,
                                      "the {0} has not passed a check that only a later version knows", nullptr};

const CheckRules& RulesOrUnknown(Check check) {
  return static_cast<size_t>(check) < kChecks.size() ? RulesOf(check) : kUnknownCheck;
}

struct UntestableRules {
  Check check;
  std::string_view caveat;
  const char* phrase;  // with "{}" for the machine's role
};

constexpr std::array kUntestable = std::to_array<UntestableRules>({
    {Check::kWayIn, "way-in-untested", "the way to the {} from a peer that takes only its mate's address is untested"},
    {Check::kSomePeers, "peers-untested", "the {}'s way to the peers is untested"},
    {Check::kAdoption, "adoption-untested", "the {}'s use of its mate's address is untested"},
    {Check::kHook, "hook-untested", "the {}'s steering hook is untested since its last run"},
});

void AddOnce(std::vector<std::string>& texts, std::string text) {
  if (std::ranges::count(texts, text) == 0) texts.push_back(std::move(text));
}

}  // namespace

Verdict::Verdict(pair::Judgement judgement) : judgement_(std::move(judgement)) {
  for (Findings& machine : judgement_.findings) std::ranges::for_each(machine.list(), &Finding::ExpireIfOld);
}

void Verdict::ForEachFlaw(const auto& visit) const {
  const size_t checks = std::max(judgement_.findings[0].list().size(), judgement_.findings[1].list().size());
  for (size_t index = 0; index < checks; ++index) {
    for (const Side side : {standby(), primary()}) {
      if (of(side)[static_cast<Check>(index)].is_flaw()) visit(static_cast<Check>(index), side);
    }
  }
}

bool Verdict::has_flaw() const {
  return std::ranges::any_of(judgement_.findings, [](const Findings& machine) {
    return std::ranges::any_of(machine.list(), &Finding::is_flaw);
  });
}

bool Verdict::is_unprotected() const {
  bool has_failure = !in_sync();
  ForEachFlaw([&](Check check, Side side) { has_failure |= Fails(side, check); });
  return has_failure;
}

void Verdict::Doubt(std::string why) {
  if (in_sync()) judgement_.why_out_of_sync = std::move(why);
}

bool Verdict::ReachesAllPeers(Side side) const {
  return std::ranges::none_of(std::array{Check::kPeers, Check::kLoss, Check::kSomePeers, Check::kLightLoss},
                              [&](Check check) { return Fails(side, check); });
}

Lack Verdict::LackOf(Side side) const {
  Lack most = Lack::kNothing;
  ForEachFlaw([&](Check check, Side flawed) {
    if (flawed == side) most = std::max(most, RulesOrUnknown(check).lack);
  });
  return most;
}

bool Verdict::AllowsSwitchover() const {
  bool allows = true;
  ForEachFlaw([&](Check check, Side side) {
    const bool is_shared = check == Check::kDisk && of(primary())[check].is_flaw();
    allows &= side == primary() || is_shared || RulesOrUnknown(check).lack < Lack::kSomeCalls;
  });
  return allows;
}

bool Verdict::HasOnlyCopies(Side side) const {
  return of(side)[Check::kUnsavedSpool].is_flaw() || of(side)[Check::kUnsavedReads].is_flaw();
}

bool Verdict::AllowsStopping(Side side) const {
  if (HasOnlyCopies(side)) return false;
  return LackOf(Other(side)) == Lack::kNothing && (side == standby() || in_sync());
}

std::string Verdict::NameOf(Check check, bool of_primary) {
  const CheckRules& rules = RulesOrUnknown(check);
  return std::string(!rules.names_role ? "" : of_primary ? "primary-" : "standby-") + rules.name;
}

std::vector<std::string> Verdict::FlawNames() const {
  std::vector<std::string> names;
  ForEachFlaw([&](Check check, Side side) { AddOnce(names, NameOf(check, side == primary())); });
  return names;
}

std::string Verdict::DescribeFlaws() const {
  std::vector<std::string> phrases;
  ForEachFlaw([&](Check check, Side side) {
    const CheckRules& rules = RulesOrUnknown(check);
    const char* const phrase = Fails(side, check) || !rules.if_untested ? rules.if_failed : rules.if_untested;
    const auto role_of = [&](Side machine) { return machine == primary() ? "primary" : "standby"; };
    AddOnce(phrases, fmt::format(fmt::runtime(phrase), role_of(side), role_of(Other(side))));
  });
  return fmt::to_string(fmt::join(phrases, ", and "));
}

std::string Verdict::WhyUnprotected() const {
  if (in_sync()) return DescribeFlaws();
  return has_flaw() ? *judgement_.why_out_of_sync + ", and " + DescribeFlaws() : *judgement_.why_out_of_sync;
}

std::string Verdict::DescribeExposure(size_t associations) {
  return fmt::format("{} associations are EXPOSED, and may stall for over 3 s if a machine dies", associations);
}

// Where no peer can test a machine's way, its mate's probes of its port will do.
void Verdict::ForEachUntestable(const auto& visit) const {
  for (const Side side : {standby(), primary()}) {
    for (const UntestableRules& rules : kUntestable) {
      const bool is_covered = rules.check == Check::kSomePeers && of(side)[Check::kPort].result() == Result::kPassed;
      if (of(side)[rules.check].result() == Result::kNothingToTest && !is_covered) visit(rules, side);
    }
  }
}

std::vector<Verdict::Caveat> Verdict::Caveats() const {
  std::vector<Caveat> caveats;
  if (is_unprotected()) return caveats;
  if (exposed_associations_ > 0) caveats.push_back({"exposed", DescribeExposure(exposed_associations_)});
  if (has_flaw()) caveats.push_back({"untested", DescribeFlaws()});
  ForEachUntestable([&](const UntestableRules& rules, Side side) {
    caveats.push_back(
        {rules.caveat, fmt::format(fmt::runtime(rules.phrase), side == primary() ? "primary" : "standby")});
  });
  return caveats;
}

Verdict::Standing Verdict::standing() const {
  if (is_unprotected()) return Standing::kUnprotected;
  bool has_caveat = exposed_associations_ > 0 || has_flaw();
  ForEachUntestable([&](const UntestableRules&, Side) { has_caveat = true; });
  return has_caveat ? Standing::kPartlyProtected : Standing::kProtected;
}

}  // namespace hitless::health
