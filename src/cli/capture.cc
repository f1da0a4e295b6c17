#include <fmt/format.h>
#include <pcap/pcap.h>
#include <poll.h>
#include <sys/stat.h>

#include <set>

#include "cli/selection.h"
#include "host/system/clock.h"
#include "host/system/process.h"
#include "wire/gso_batch.h"
#include "wire/ip.h"
#include "wire/packet.h"

// The packets are copied by the kernel to this process, so the gateway's loop has no part in it and cannot be slowed.
namespace hitless::cli {
namespace {

constexpr int kBufferSize = 32 * kMiB;
constexpr int kBatchDelayMs = 50;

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
  const auto ip = wire::IpHeaders::Parse(packet);
  if (!ip || packet.size() < ip->size() + wire::CommonHeader::kSize) return false;
  const auto sctp = wire::CommonHeader::Read(packet.subspan(ip->size()));
  return flows.contains({ip->source, sctp.source_port, sctp.destination_port}) ||
         flows.contains({ip->destination, sctp.destination_port, sctp.source_port});
}

// The frame as it will cross the wire, which may be as several.
std::vector<Bytes> AsSent(ByteView frame, size_t link_header) {
  std::vector<Bytes> frames = wire::UncoupleGsoBatch(frame, link_header);
  if (frames.empty()) frames.emplace_back(frame.begin(), frame.end());
  return frames;
}

void Dump(pcap_dumper_t* file, timeval time, ByteView frame) {
  const auto size = static_cast<uint32_t>(frame.size());
  const pcap_pkthdr header = {time, size, size};
  pcap_dump(reinterpret_cast<uint8_t*>(file), &header, frame.data());
}

std::string FilterFor(const host::Config& config) {
  std::vector<std::string> hosts;
  for (const host::Machine& machine : config.machines) {
    for (const IpNetwork& service : machine.service) hosts.push_back("host " + service.address.ToString());
  }
  return fmt::format("({}) and (sctp or udp port {})", fmt::join(hosts, " or "), config.ports.sctp_udp);
}

absl::StatusOr<Handle> Open(const host::Config& config) {
  const std::set<std::string> interfaces(config.self().interfaces.begin(), config.self().interfaces.end());
  const std::string device = interfaces.size() == 1 ? *interfaces.begin() : "any";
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
  const host::FileDescriptor stop_signals = host::CatchSignals({SIGTERM, SIGINT});
  const int link = pcap_datalink(handle);
  const size_t link_header = link == DLT_EN10MB ? 14 : link == DLT_LINUX_SLL ? 16 : 0;
  const Instant end = options.seconds > 0 ? host::Now() + FromSeconds(options.seconds) : kNever;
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
    for (const ByteView sent : AsSent({frame, header->caplen}, link_header)) {
      if (kept == limit || (flows && !BelongsTo(*flows, sent.subspan(link_header)))) continue;
      Dump(file, header->ts, sent);
      ++kept;
    }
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
  // It holds subscribers' messages. A file that is there already may have been open to all.
  umask(077);
  if (std::error_code none; options.file != "-" && std::filesystem::is_regular_file(options.file, none)) {
    chmod(options.file.c_str(), 0600);
  }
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
