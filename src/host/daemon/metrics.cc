#include "host/daemon/metrics.h"

#include <absl/algorithm/container.h>
#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include "host/spool/spool_json.h"
#include "host/version.h"

namespace hitless::host {
namespace {

double Seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// One scrape's series. The loop counts in plain integers, so nothing here is on the data path.
class Scrape {
 public:
  explicit Scrape(const Report& report)
      : labels_{{"pair", report.pair}, {"node", report.machines.at(Index(report.side)).name}} {}

  void Gauge(const std::string& name, const std::string& help, double value, const prometheus::Labels& labels = {}) {
    Family(prometheus::BuildGauge(), name, help).Add(labels).Set(value);
  }

  // One series for each of `names`, of which the current one is 1.
  void OneOf(const std::string& name, const std::string& help, const char* label, const auto& names, auto current) {
    for (size_t index = 0; index < names.size(); ++index) {
      Gauge(name, help, index == static_cast<size_t>(current), {{label, names[index]}});
    }
  }

  void Counter(const std::string& name, const std::string& help, double value, const prometheus::Labels& labels = {}) {
    Family(prometheus::BuildCounter(), name + "_total", help).Add(labels).Increment(value);
  }

  template <typename Counters>
  void EachCounter(const std::string& prefix, const Counters& counters, const prometheus::Labels& labels = {}) {
    Counters::Each(counters, [&](std::string_view name, std::string_view help, uint64_t value) {
      Counter(prefix + std::string(name), std::string(help), value, labels);
    });
  }

  void Histogram(const std::string& name, const std::string& help, const node::Histogram& histogram) {
    prometheus::Histogram::BucketBoundaries bounds;
    for (const Duration bound : histogram.kUpperBounds) bounds.push_back(Seconds(bound));
    Family(prometheus::BuildHistogram(), name, help)
        .Add({}, bounds)
        .ObserveMultiple({histogram.counts.begin(), histogram.counts.end()}, Seconds(histogram.sum));
  }

  std::string Text() const { return prometheus::TextSerializer().Serialize(registry_.Collect()); }

 private:
  template <typename T>
  prometheus::Family<T>& Family(prometheus::detail::Builder<T> builder, const std::string& name,
                                const std::string& help) {
    return builder.Name("hitless_" + name).Help(help).Labels(labels_).Register(registry_);
  }

  const prometheus::Labels labels_;
  prometheus::Registry registry_;
};

void AddPair(const Report& report, Scrape& scrape) {
  const node::Status& status = report.status;
  scrape.OneOf("role", "This node's role", "role", pair::kRoleNames, status.role);
  scrape.OneOf("wal_state", "The state of the WAL", "state", kWalStateNames, status.wal);
  scrape.Gauge("fenced", "Whether the kernel's fence is in place", report.fenced);
  scrape.Gauge("maintenance", "Whether this machine is in maintenance", report.maintenance.has_value());
  const std::optional<pair::Record>& record = status.reading.record;
  if (record) {
    // No counter can say this, since the process that lost the associations may be gone. A double holds 53 bits.
    scrape.Gauge("lineage", "A number that changes when every association is lost at once",
                 record->lineage.number() % (uint64_t{1} << 53));
  }
  if (report.machines.size() == 1) return;  // A single gateway must not look like a pair in trouble.

  scrape.Gauge("epoch", "The latest epoch that this node knows of", record ? record->epoch.value : 0);
  scrape.Gauge("protected", "Whether the failure of either machine would be hitless, with no caveat",
               report.is_protected());
  scrape.Gauge("unprotected", "Whether the standby is out of sync, or a check has failed", report.is_unprotected());
  scrape.Gauge("redundant", "Whether the standby is in sync, and neither machine has a flaw", status.is_protected);
  const std::vector<health::Verdict::Caveat> caveats = status.verdict.Caveats();
  for (const std::string_view name : health::Verdict::kCaveatNames) {
    scrape.Gauge("caveat", "Whether the pair is only partly protected, for this reason",
                 std::ranges::count(caveats, name, &health::Verdict::Caveat::name) > 0,
                 {{"caveat", std::string(name)}});
  }
  const std::vector<std::string> flaws = status.verdict.FlawNames();
  for (size_t check = 0; check < pair::kChecks.size(); ++check) {
    for (const bool of_primary : {false, true}) {
      if (of_primary && !pair::kChecks[check].names_role) continue;
      const std::string name = health::Verdict::NameOf(static_cast<pair::Check>(check), of_primary);
      scrape.Gauge("flaw", "Whether this check has failed, or has not passed within its age",
                   std::ranges::count(flaws, name) > 0, {{"flaw", name}});
    }
  }
  for (size_t network = 0; network < kNetworkNames.size(); ++network) {
    scrape.Gauge("mate_heard", "Whether the mate's heartbeats arrive", status.mate_heard[network],
                 {{"network", kNetworkNames[network]}});
  }
  scrape.Gauge("suspects_after_seconds", "Silence after which the mate now counts as gone",
               Seconds(status.suspects_after));
  scrape.Gauge("arbiter_reachable", "Whether the arbiter answers", status.arbiter_reachable);
  scrape.Gauge("takes_spares", "Whether a spare may replace a machine of this pair", report.has_spares);
  scrape.Gauge("side_vacant", "Whether the primary waits for a spare to claim its mate's side",
               record && record->holders.vacant);
  scrape.Gauge("failsafe", "Whether the standby is in failsafe mode, and will not take over", status.failsafe);
  scrape.Gauge("wal_given_up", "Whether the primary goes on without its disk", status.wal_given_up);
  scrape.Gauge("kept_bytes", "Payloads in earlier copies of the state, kept until a catch-up ends", status.kept_bytes);
  scrape.Gauge("replication_lag_bytes", "Facts that the mate has not confirmed", status.replication_lag_bytes);
  scrape.Counter("unprotected_seconds", "Time that this node was primary of a pair that was unprotected",
                 Seconds(report.counters.unprotected));
  scrape.Counter("back_pressure_seconds", "Time that input waited for the link or the standby",
                 Seconds(report.counters.back_pressure));

  // All zero but on a primary that has a follower.
  const transport::Quality link = status.link.value_or(transport::Quality{});
  scrape.Gauge("link_round_trip_seconds", "The round trip of the network that carries the log",
               Seconds(link.round_trip));
  scrape.Gauge("link_loss_ratio", "The share of the log's datagrams that are lost", link.loss);
  scrape.Gauge("link_load_bytes_per_second", "What the log puts on that network", link.load);
  scrape.Gauge("link_capacity_bytes_per_second", "What that network could carry; 0 until measured", link.capacity);
  scrape.Gauge("link_warning", "Whether that network is too small or too lossy for comfort",
               status.link_warning.has_value());
}

void AddLoad(const node::Status& status, Scrape& scrape) {
  scrape.Gauge("associations", "Associations that this node holds", status.associations);
  scrape.Gauge("queued_bytes", "Messages held", status.inbound_bytes, {{"direction", "inbound"}});
  scrape.Gauge("queued_bytes", "Messages held", status.outbound_bytes, {{"direction", "outbound"}});
  for (const mailbox::ApplicationStatus& application : status.applications) {
    const prometheus::Labels labels = {{"application", application.name}};
    scrape.Gauge("application_attached", "Whether this node serves the application", application.attached, labels);
    scrape.Gauge("application_uncommitted", "Deliveries that it has not committed", application.uncommitted, labels);
    scrape.Gauge("application_set_aside", "Messages that wait for the operator's decision", application.set_aside,
                 labels);
    scrape.Gauge("application_reads_left", "Whether hitless exec has ended with open reads, and has no successor",
                 application.has_reads_left, labels);
    scrape.Gauge("application_table_bytes", "What its table takes of table_memory", application.table_bytes, labels);
    scrape.Gauge("application_oldest_unconsumed_seconds", "The age of the oldest message that it has not committed",
                 Milliseconds(application.oldest_unconsumed) / 1000, labels);
  }
}

void AddPools(std::span<const PoolReport> pools, Scrape& scrape) {
  for (const auto& [name, status, counters] : pools) {
    const prometheus::Labels pool = {{"pool", name}};
    scrape.EachCounter("pool_", counters, pool);
    if (!status) continue;
    scrape.Gauge("pool_accepts", "Whether some backend takes new peers", status->accepts, pool);
    scrape.Gauge("pool_open_requests", "Requests that await a backend's answer", status->open_requests, pool);
    for (const proxy::BackendStatus& each : status->backends) {
      if (each.mode == proxy::Mode::kRemoved && each.peers == 0) continue;
      const prometheus::Labels labels = {{"pool", name}, {"backend", each.settings.name}};
      scrape.Gauge("backend_healthy", "Whether it passes its check", each.health == proxy::Health::kHealthy, labels);
      scrape.Gauge("backend_serving", "Whether the operator lets it take peers", each.mode == proxy::Mode::kServing,
                   labels);
      scrape.Gauge("backend_peers", "The peers' associations that it has", each.peers, labels);
    }
  }
}

void AddRetainedReads(const Report& report, Scrape& scrape) {
  auto applications = report.retained.applications;
  for (const mailbox::ApplicationStatus& each : report.status.applications) applications.try_emplace(each.name);
  for (const auto& [name, reads] : applications) {
    const prometheus::Labels labels = {{"application", name}};
    scrape.Gauge("retained_reads_bytes", "What the copies of its program's reads take in memory", reads.bytes, labels);
    scrape.Gauge("retained_reads_full", "Whether those lack room, so that its program is not fed", reads.is_full,
                 labels);
  }
  scrape.Gauge("retained_reads_filling", "Whether such copies have half of their room on this disk",
               report.retained.is_disk_filling);
}

void AddSpools(std::span<const spool::Status> spools, Scrape& scrape) {
  for (size_t state = 0; state < kSpoolStateNames.size(); ++state) {
    scrape.Gauge("spools", "What is left of ended lineages and has not been released",
                 std::ranges::count(spools, spool::State(state), &spool::Status::state),
                 {{"state", kSpoolStateNames[state]}});
  }
  scrape.Gauge("spools_damaged", "Spools of which some part cannot be read",
               std::ranges::count(spools, true, &spool::Status::damaged));
  scrape.Gauge("spools_late", "Spools that came after their lineage was sealed, and are offered to nobody",
               std::ranges::count(spools, true, &spool::Status::is_late));
  uint64_t messages = 0;
  for (const spool::Status& spool : spools) messages += spool.unreleased.messages + spool.unreleased.sends;
  scrape.Gauge("spooled_messages", "Messages and sends in those spools", messages);
}

void AddAwaitedMachines(const Report& report, Scrape& scrape) {
  std::map<std::string, bool> is_awaited;
  for (const Machine& machine : report.machines) is_awaited[machine.name] = false;
  for (const std::string& name : report.status.spools_wait_for) is_awaited[name] = true;
  for (const auto& [name, awaited] : is_awaited)
    scrape.Gauge("spools_wait_for", "Whether no spool is offered without that machine", awaited, {{"machine", name}});
}

void AddCensus(const Census& census, Scrape& scrape) {
  for (size_t failover_method = 0; failover_method < static_cast<size_t>(FailoverMethod::kNone); ++failover_method) {
    scrape.Gauge("associations_by_failover_method", "Associations, by what would move their traffic",
                 census.by_method[failover_method], {{"failover_method", kFailoverMethodNames[failover_method]}});
  }
  scrape.Gauge("exposed_associations", "Associations that a failure could stall for more than 3 s", census.exposed());
}

void AddPeers(const PeerList& list, const Census& census, const node::Status& status, Scrape& scrape) {
  for (const PeerList::Peer& peer : list.peers) {
    const Census::Peer links = census.OfPeer(peer.name);
    const prometheus::Labels labels = {{"peer", peer.name}};
    const auto gauge = [&](const std::string& name, const char* help, double value) {
      scrape.Gauge("peer_" + name, help, value, labels);
    };
    gauge("named", "Whether the configuration names the peer", peer.named);
    gauge("associations", "The peer's associations that are up", links.up);
    gauge("associations_on_last_path", "Those with several paths, of which at most one works", links.on_last_path);
    gauge("up_seconds", "The age of its oldest association", links.up > 0 ? Seconds(links.time_up()) : 0);
    gauge("blocked", "Whether the operator has blocked it", peer.blocked);
    gauge("throttled", "Whether it has lately caused more than its share of work",
          absl::c_linear_search(status.offenders, node::Offender{peer.name}));
    gauge("inbound_bytes", "Its messages that are held", peer.inbound_bytes);
    scrape.Gauge("peer_inbound_age_seconds", "How long the oldest of those has waited, at least, and for whom",
                 Seconds(links.inbound_age), {{"peer", peer.name}, {"waits_for", links.inbound_awaits}});
    gauge("outbound_bytes", "Messages for it that it has not confirmed", links.outbound_bytes);
    gauge("queue_age_seconds", "How long the oldest of those has waited, at least", Seconds(links.queue_age));
    gauge("round_trip_seconds", "The longest of its associations', or zero if none is known",
          Seconds(links.round_trip));
    gauge("window_bytes", "The least that it offers on any association", links.window ? *links.window : std::nan(""));
    scrape.EachCounter("peer_", peer.counters, labels);
  }
  scrape.Gauge("peers_unlisted", "Peers without a name that have no series of their own", list.unlisted);
  scrape.Gauge("blocks", "The operator's blocks that are in force", list.blocks.size());
}

// Only a few, since a flood can forge any number of addresses.
void AddStrangers(const node::Status& status, Scrape& scrape) {
  constexpr size_t kMostNamed = 16;
  size_t count = 0;
  for (const node::Offender& offender : status.offenders) {
    if (!offender.stranger || ++count > kMostNamed) continue;
    scrape.Gauge("stranger_throttled", "A source of too many packets of no association", 1,
                 {{"source", offender.name}});
  }
  scrape.Gauge("strangers_throttled", "How many such sources there have been in the last minute", count);
}

void AddProcess(const Report& report, Scrape& scrape) {
  scrape.Gauge("build_info", "The version that is running", 1, {{"version", Version()}});
  scrape.Gauge("start_time_seconds", "When the process started", Seconds(report.started.time_since_epoch()));
  for (const Validity& each : report.validities) {
    scrape.Gauge("certificate_expiry_time_seconds", "When the certificates that were read from a file expire",
                 Seconds(each.until.time_since_epoch()), {{"file", each.file.string()}});
  }
  scrape.Gauge("loop_realtime", "Whether the loop may take real-time priority", report.realtime);
  scrape.Counter("loop_busy_seconds", "Time that the loop spent working", Seconds(report.loop.busy));
  scrape.Gauge("spare_capacity_ratio", "What the primary would have left if it served alone", report.spare_capacity());
  scrape.Gauge("starved", "Whether other programs fill this machine's cores", report.status.starved);
  scrape.Counter("loop_stalls", "Times that the loop was held up for half a lease", report.loop.stalls);
  scrape.Counter("payload_repairs", "Bits of held messages that had flipped, and were put right", Payload::repairs());
  scrape.Counter("packets_received", "Peers' packets read from the kernel", report.packets_received);
  scrape.Counter("packets_sent", "Packets handed over for the peers", report.packets_sent);
  scrape.Counter("packets_not_sent", "Packets for the peers that were dropped here", report.packets_not_sent);
}

}  // namespace

std::string MetricsText(const Report& report, const std::optional<Census>& census, const PeerList& peers) {
  Scrape scrape(report);
  AddProcess(report, scrape);
  AddPair(report, scrape);
  AddLoad(report.status, scrape);
  AddPools(report.pools, scrape);
  AddRetainedReads(report, scrape);
  AddSpools(report.status.spools, scrape);
  AddAwaitedMachines(report, scrape);
  if (census) AddCensus(*census, scrape);
  if (census) AddPeers(peers, *census, report.status, scrape);
  AddStrangers(report.status, scrape);
  scrape.Histogram("commit_seconds", "How long output waited for the follower", report.counters.commit);
  scrape.Histogram("takeover_seconds", "From the last sign of a primary to its successor's first output",
                   report.counters.takeover);
  scrape.EachCounter("", report.counters);
  scrape.EachCounter("sctp_", report.counters.sctp);
  scrape.EachCounter("mailbox_", report.counters.mailbox);
  return scrape.Text();
}

}  // namespace hitless::host
