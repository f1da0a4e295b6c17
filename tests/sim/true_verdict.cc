#include "true_verdict.h"

#include "known_stalls.h"
#include "sctp/types/addresses.h"
#include "site/gateway.h"

namespace hitless::sim {
namespace {

using Standing = health::Verdict::Standing;

constexpr Duration kBetweenLooks = 20ms;
constexpr Duration kLatestArrival = 8s;
constexpr Duration kLongestWatch = 25s;
constexpr Duration kAgeOfPeersCheck = 2500ms;  // A new peer may go untested for so long.
constexpr Duration kRedundantWithin = 10s;
constexpr Duration kMachineStaysAway = 5s;

// It drops the packets that have all that it names.
struct Rule {
  static Rule Draw(const Site& site, Side side);
  bool Drops(const Segment::Passage& passage) const {
    const sctp::Route& route = passage.route;
    return inbound.value_or(passage.inbound) == passage.inbound && local.value_or(route.local) == route.local &&
           port.value_or(passage.local_port) == passage.local_port &&
           transport.value_or(route.transport) == route.transport &&
           (remote.empty() || std::ranges::count(remote, route.remote) > 0);
  }

  std::optional<bool> inbound;
  std::optional<IpAddress> local;
  std::optional<uint16_t> port;
  std::optional<sctp::Transport> transport;
  std::vector<IpAddress> remote;
};

// For that side's machine. Each is aimed at one of the associations, and most at what only a takeover needs.
Rule Rule::Draw(const Site& site, Side side) {
  Dice& dice = site.run.dice;
  const sctp::Config& config = site.plan.config.sctp;
  const PeerProfile& peer = site.plan.peers[dice.Below(site.plan.peers.size())];
  const auto dial = std::ranges::find(config.dials, peer.port, &sctp::Dial::port);
  const std::vector<IpAddress>& of_side = config.addresses[Index(dice.Percent(75) ? Other(side) : side)];
  Rule rule{.inbound = dice.OneOf<std::optional<bool>>({std::nullopt, true, true, false})};
  if (dice.Percent(85)) rule.local = of_side[dice.Below(of_side.size())];
  if (dice.Percent(50)) rule.port = peer.listens ? dial->local_port : peer.service_port;
  if (dice.Percent(30)) rule.transport = peer.over_udp ? sctp::Transport::kUdp : sctp::Transport::kIp;
  if (dice.Percent(65)) rule.remote = peer.addresses;
  site.run.Trace("fault", "a rule drops: inbound {}, address {}, port {}, transport {}, peer {}",
                 rule.inbound ? int{*rule.inbound} : -1, rule.local ? rule.local->ToString() : "any",
                 rule.port.value_or(0), rule.transport ? static_cast<int>(*rule.transport) : -1,
                 rule.remote.empty() ? "any" : rule.remote.front().ToString());
  return rule;
}

void TraceSite(const Site& site) {
  const auto names = [](const std::vector<IpAddress>& addresses) {
    std::string text;
    for (const IpAddress& address : addresses) text += " " + address.ToString();
    return text;
  };
  const sctp::Config& config = site.plan.config.sctp;
  for (const sctp::Listener& each : config.listeners) {
    site.run.Trace("site", "listener {}, UDP {}, at{}", each.port, each.transport == sctp::Transport::kUdp,
                   names(each.local_addresses));
  }
  for (const sctp::Dial& each : config.dials)
    site.run.Trace("site", "dial from {} to {}, at{}", each.local_port, each.port, names(each.local_addresses));
  for (const PeerProfile& each : site.plan.peers) {
    site.run.Trace("site", "peer {} at{}, to {}, UDP {}, wall {}, RTO {:.0f} ms, ASCONF {}", each.port,
                   names(each.addresses), each.service_port, each.over_udp, static_cast<int>(each.wall),
                   Milliseconds(each.rto_min), each.offers_asconf);
  }
  site.run.Trace("site", "connection tracking {}", site.plan.has_firewalls);
}

class Examination {
 public:
  Examination(Site& site, Traffic& traffic) : site_(site), run_(site.run), traffic_(traffic) {}

  void LetSomePeersComeLate() {
    for (const Peer& peer : site_.peers) {
      if (run_.dice.Percent(35))
        run_.After(run_.dice.Between(0s, kLatestArrival), site_.segment.Begin({.peers = {&peer}}));
    }
  }

  // Until the crash, the rules may stall and end the associations that they hit.
  void ExamineBehindRules() {
    const Machine& machine = *site_.machines[run_.dice.Below(2)];
    run_.Trace("fault", "the firewall of {} has rules", Name(machine.place));
    std::vector<Rule> rules;
    for (size_t left = run_.dice.OneOf({1, 1, 2}); left > 0; --left) rules.push_back(Rule::Draw(site_, machine.side()));
    site_.segment.firewall_drops = [&machine, rules](const Segment::Passage& passage) {
      return &passage.machine == &machine &&
             std::ranges::any_of(rules, [&](const Rule& rule) { return rule.Drops(passage); });
    };
    site_.circumstances.single_faults = false;
    const Action start_clock = site_.StopClock();
    if (AwaitProtection(/*is_sound=*/false)) {
      run_.Count("verdict: crash behind rules that it calls harmless");
      site_.circumstances.single_faults = true;
      start_clock();
      const Action let_strangers_come = KeepStrangersAway();
      Crash();
      let_strangers_come();
      site_.circumstances.single_faults = false;  // The last check goes over the earlier ends too.
    }
    site_.segment.firewall_drops = nullptr;
  }

  // Without adoption, a peer that takes only one address would not be served by the other machine.
  void ExamineWithoutRules() {
    const auto has_wall = [](const PeerProfile& peer) { return peer.wall != Wall::kNone; };
    const bool is_sound = site_.plan.config.pair.adoption || std::ranges::none_of(site_.plan.peers, has_wall);
    for (int left = 2; left > 0 && AwaitProtection(is_sound); --left) {
      run_.Count("verdict: crash of a sound pair");
      Crash();
    }
  }

 private:
  // The pair has said nothing of a peer that has never had an association, and the rules may hit it.
  Action KeepStrangersAway() {
    Segment::Cut cut;
    for (const Peer& peer : site_.peers) {
      if (!met_.contains(&peer)) cut.peers.push_back(&peer);
    }
    return cut.peers.empty() ? Action([] {}) : site_.segment.Begin(std::move(cut));
  }

  bool BothSayProtected() const {
    return site_.IsProtected() && std::ranges::all_of(site_.machines, [](const Machine* machine) {
             return machine->gateway()->status().verdict.standing() == Standing::kProtected;
           });
  }

  // Returns at a random moment at which the pair says so, or false if there is none.
  bool AwaitProtection(bool is_sound) {
    const Instant began = run_.now();
    const Instant not_before = began + run_.dice.Between(0s, kLatestArrival + 2 * kAgeOfPeersCheck);
    for (bool was_redundant = false; run_.now() < began + kLongestWatch; Pass(site_, kBetweenLooks)) {
      for (const Peer& peer : site_.peers) {
        if (peer.association() != nullptr && met_.insert(&peer).second) last_met_at_ = run_.now();
      }
      was_redundant |= site_.IsProtected();
      if (is_sound && (was_redundant || run_.now() > began + kRedundantWithin)) RequireNoFailure();
      if (run_.now() >= std::max(not_before, last_met_at_ + kAgeOfPeersCheck) && BothSayProtected()) return true;
    }
    CountVerdict();
    return false;
  }

  void RequireNoFailure() const {
    run_.Require(site_.primary() != nullptr, "a sound pair has no primary");
    const health::Verdict verdict = site_.primary()->gateway()->status().verdict;
    run_.Require(!verdict.is_unprotected(), "a sound pair says that {}", verdict.WhyUnprotected());
  }

  void CountVerdict() const {
    if (site_.primary() == nullptr) return;
    const health::Verdict verdict = site_.primary()->gateway()->status().verdict;
    for (const std::string& flaw : verdict.FlawNames()) run_.Count("verdict: ended with the flaw " + flaw);
    for (const auto& caveat : verdict.Caveats())
      run_.Count(fmt::format("verdict: ended with the caveat {}", caveat.name));
  }

  void Crash() {
    Machine& machine = run_.dice.Percent(70) ? *site_.primary() : site_.MateOf(*site_.primary());
    run_.Trace("fault", "the pair is protected, and {} crashes", Name(machine.place));
    run_.dice.Percent(70) ? site_.PowerOff(machine) : site_.KillGateway(machine);
    traffic_.Greet();
    Pass(site_, kMachineStaysAway);
    run_.Trace("fault", "{} returns", Name(machine.place));
    site_.Start(machine);
  }

  Site& site_;
  Run& run_;
  Traffic& traffic_;
  std::set<const Peer*> met_;
  Instant last_met_at_ = kLongAgo;
};

}  // namespace

void HoldToVerdict(Site& site, Traffic& traffic) {
  TraceSite(site);
  Examination examination(site, traffic);
  examination.LetSomePeersComeLate();
  site.run.dice.Percent(60) ? examination.ExamineBehindRules() : examination.ExamineWithoutRules();
}

}  // namespace hitless::sim
