#include <fmt/format.h>
#include <netinet/in.h>
#include <pcap/pcap.h>
#include <poll.h>

#include <set>

#include "cli/selection.h"
#include "host/system/clock.h"
#include "host/system/process.h"
#include "wire/train.h"

// The packets are copied by the kernel to this process, so the gateway's loop has no part in it and cannot be slowed.
namespace hitless::cli {
namespace {

constexpr int kBufferSize = 32 * kMiB;
constexpr int kBatchDelayMs = 50;
constexpr size_t kUdpHeaderSize = 8;

using Handle = std::unique_ptr<pcap_t, void (*)(pcap_t*)>;
using Flow = std::tuple<IpAddress, uint16_t, uint16_t>;  // the peer's address and SCTP port, and ours

std::set<Flow> FlowsOf(const Json& associations) {
  std::set<Flow> flows;
  for (const Json& each : associations) {
    for (const Json& path : each.at("paths")) {
      const IpAddress address = IpAddress::Parse(Text(path.at("address"))).value_or(IpAddress{});
      flows.emplace(address, each.at("peer_port"), each.at("local_port"));
    }
  }
  return flows;
}

bool BelongsTo(const std::set<Flow>& flows, ByteView packet) {
  if (packet.size() < 32) return false;
  const bool ipv4 = packet[0] >> 4 == 4;
  const size_t address_size = ipv4 ? 4 : 16;
  const size_t source_at = ipv4 ? 12 : 8;
  const size_t sctp_at =
      (ipv4 ? (packet[0] & 0xf) * 4 : 40) + (packet[ipv4 ? 9 : 6] == IPPROTO_UDP ? kUdpHeaderSize : 0);
  if (packet.size() < sctp_at + 4) return false;
  const auto address = [&](size_t at) { return *IpAddress::FromBytes(packet.subspan(at, address_size)); };
  const auto port = [&](size_t at) { return static_cast<uint16_t>(packet[at] << 8 | packet[at + 1]); };
  return flows.contains({address(source_at), port(sctp_at), port(sctp_at + 2)}) ||
         flows.contains({address(source_at + address_size), port(sctp_at + 2), port(sctp_at)});
}

std::string FilterFor(const host::Config& config) {
  std::vector<std::string> hosts;
  for (const host::Machine& machine : config.machines) {
    for (const IpNetwork& service : machine.service) hosts.push_back("host " + service.address.ToString());
  }
  return fmt::format("({}) and (sctp or udp port {})", fmt::join(hosts, " or "), config.ports.sctp_udp);
}

absl::StatusOr<Handle> Open(const host::Config& config) {
  const std::string device = config.self().interface.empty() ? "any" : config.self().interface;
  std::array<char, PCAP_ERRBUF_SIZE> error{};
  Handle handle(pcap_create(device.c_str(), error.data()), pcap_close);
  if (!handle) return absl::UnavailableError(error.data());
  pcap_set_buffer_size(handle.get(), kBufferSize);
  pcap_set_timeout(handle.get(), kBatchDelayMs);
  bpf_program filter{};
  const bool ready = pcap_activate(handle.get()) >= 0 &&
                     pcap_compile(handle.get(), &filter, FilterFor(config).c_str(), 1, PCAP_NETMASK_UNKNOWN) == 0 &&
                     pcap_setfilter(handle.get(), &filter) == 0 && pcap_setnonblock(handle.get(), 1, error.data()) == 0;
  pcap_freecode(&filter);
  if (ready) return handle;
  return absl::UnavailableError(
      fmt::format("cannot capture on {}, which needs CAP_NET_RAW: {}", device, pcap_geterr(handle.get())));
}

// Without `flows` it keeps every packet. Returns how many it kept.
absl::StatusOr<size_t> Record(pcap_t* handle, pcap_dumper_t* file, const std::optional<std::set<Flow>>& flows,
                              const CaptureOptions& options) {
  const host::FileDescriptor stop_signals = host::CatchStopSignals();
  const int link = pcap_datalink(handle);
  const size_t link_header = link == DLT_EN10MB ? 14 : link == DLT_LINUX_SLL ? 16 : 0;
  const Instant end = options.seconds > 0 ? host::Now() + Duration(int64_t(options.seconds * 1e9)) : kNever;
  const size_t limit = options.packets > 0 ? options.packets : SIZE_MAX;
  size_t kept = 0;
  for (int result = 0; kept < limit && host::Now() < end;) {
    std::array<pollfd, 2> watched = {{{stop_signals.get(), POLLIN}, {pcap_get_selectable_fd(handle), POLLIN}}};
    poll(watched.data(), watched.size(), result == 1 ? 0 : kBatchDelayMs);
    if (watched[0].revents) break;
    pcap_pkthdr* header = nullptr;
    const uint8_t* frame = nullptr;
    result = pcap_next_ex(handle, &header, &frame);
    if (result < 0) return absl::UnavailableError(pcap_geterr(handle));
    if (result == 0) pcap_dump_flush(file);  // for a reader at the other end of a pipe
    if (ferror(pcap_dump_file(file))) break;
    if (result == 0 || header->caplen < link_header) continue;
    const auto keep = [&](ByteView bytes) {
      if (kept == limit || (flows && !BelongsTo(*flows, bytes.subspan(link_header)))) return;
      const pcap_pkthdr own = {header->ts, static_cast<uint32_t>(bytes.size()), static_cast<uint32_t>(bytes.size())};
      pcap_dump(reinterpret_cast<uint8_t*>(file), &own, bytes.data());
      ++kept;
    };
    const std::vector<Bytes> uncoupled = wire::UncoupleTrain({frame, header->caplen}, link_header);
    if (uncoupled.empty()) keep({frame, header->caplen});
    for (const Bytes& each : uncoupled) keep(each);
  }
  if (pcap_dump_flush(file) == 0 && !ferror(pcap_dump_file(file))) return kept;
  return absl::DataLossError("cannot write all of " + options.file);
}

}  // namespace

Outcome Capture(const host::Config& config, const Selection& selection, const CaptureOptions& options, Format format) {
  if (options.file == "-" && format == Format::kJson) {
    return absl::InvalidArgumentError("--json needs a file for --write");
  }
  std::optional<std::set<Flow>> flows;
  if (selection != Selection{}) {
    const absl::StatusOr<Json> associations = Select(config, selection);
    if (!associations.ok()) return associations.status();
    if (associations->empty()) return absl::NotFoundError("no association matches; `hitless associations` lists them");
    flows = FlowsOf(*associations);
  }
  const absl::StatusOr<Handle> handle = Open(config);
  if (!handle.ok()) return handle.status();
  const std::unique_ptr<pcap_dumper_t, void (*)(pcap_dumper_t*)> file(
      pcap_dump_open(handle->get(), options.file.c_str()), pcap_dump_close);
  if (!file) return absl::UnavailableError(pcap_geterr(handle->get()));

  fmt::print(stderr, "Capturing. Ctrl-C ends it.\n");
  const absl::StatusOr<size_t> kept = Record(handle->get(), file.get(), flows, options);
  if (!kept.ok()) return kept.status();
  pcap_stat statistics{};
  pcap_stats(handle->get(), &statistics);
  format == Format::kJson ? PrintJson({{"file", options.file}, {"packets", *kept}, {"missed", statistics.ps_drop}})
                          : fmt::print(stderr, "Wrote {} packets, and missed {}.\n", *kept, statistics.ps_drop);
  return Exit::kDone;
}

}  // namespace hitless::cli
