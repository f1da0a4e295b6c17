#include <fmt/format.h>
#include <pcap/pcap.h>
#include <poll.h>
#include <sys/stat.h>

#include <map>
#include <set>

#include "cli/capture_choice.h"
#include "cli/mate_capture.h"
#include "cli/selection.h"
#include "host/system/clock.h"
#include "host/system/process.h"
#include "wire/gso_batch.h"

// The packets are copied by the kernel to this process, so the gateway's loop has no part in it and cannot be slowed.
namespace hitless::cli {
namespace {

constexpr int kBufferSize = 32 * kMiB;
constexpr int kBatchDelayMs = 50;
constexpr Duration kLastBatchWithin = 3 * kBatchDelayMs * 1ms;
constexpr Duration kMateIsHeardWithin = 500ms;

using Handle = std::unique_ptr<pcap_t, void (*)(pcap_t*)>;

struct Tally {
  size_t kept = 0;
  size_t undecided = 0;
};

// A peer that is down is worth waiting for, and so is the first one on a listener.
absl::StatusOr<CaptureChoice> Choose(const host::Config& config, const Selection& selection) {
  if (selection == Selection{}) return CaptureChoice(config, selection, Json::array(), Json::array());
  // This list comes first, so that an association which opens between the two is in neither or in the chosen ones.
  const absl::StatusOr<Json> all = CaptureChoice::IsShownByPackets(selection) ? Json::array() : Select(config, {});
  const absl::StatusOr<Json> chosen = all.ok() ? Select(config, selection) : all;
  if (!chosen.ok()) return chosen.status();
  const bool is_listener = std::ranges::count(config.node.sctp.listeners, selection.port, &sctp::Listener::port) > 0;
  if (chosen->empty() && (!selection.ids.empty() || (selection.peer.empty() && !is_listener)))
    return absl::NotFoundError("no association matches; `hitless associations` lists them");
  return CaptureChoice(config, selection, *chosen, *all);
}

// The frame as it will cross the wire, which may be as several.
std::vector<Bytes> AsSent(ByteView frame, size_t link_header) {
  std::vector<Bytes> frames = wire::UncoupleGsoBatch(frame, link_header);
  if (frames.empty()) frames.emplace_back(frame.begin(), frame.end());
  return frames;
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

// Writes the chosen frames in the order of their times. Each waits `delay` for earlier ones of the other machine.
struct Merger {
  void Take(timeval time, ByteView frame) {
    if (frame.size() < link_header) return;
    for (Bytes& sent : AsSent(frame, link_header)) {
      const CaptureChoice::Fate fate = choice.Judge(ByteView(sent).subspan(link_header));
      tally.undecided += fate == CaptureChoice::Fate::kUndecided;
      if (tally.kept == limit || fate != CaptureChoice::Fate::kKept) continue;
      waiting.emplace(time.tv_sec * 1s + time.tv_usec * 1us, std::move(sent));
      ++tally.kept;
    }
  }
  void WriteBefore(Duration unix_time) {
    for (; !waiting.empty() && waiting.begin()->first <= unix_time; waiting.erase(waiting.begin())) {
      const auto& [time, frame] = *waiting.begin();
      const auto size = static_cast<uint32_t>(frame.size());
      const pcap_pkthdr header = {{time / 1s, time % 1s / 1us}, size, size};
      pcap_dump(reinterpret_cast<uint8_t*>(file), &header, frame.data());
    }
  }

  pcap_dumper_t* file;
  CaptureChoice& choice;
  size_t link_header;
  size_t limit;
  Duration delay;
  Tally tally;
  std::multimap<Duration, Bytes> waiting;
};

absl::StatusOr<Tally> Record(pcap_t* handle, MateCapture& mate, pcap_dumper_t* file, CaptureChoice& choice,
                             const CaptureOptions& options) {
  const host::FileDescriptor stop_signals = host::CatchSignals({SIGTERM, SIGINT});
  const int link = pcap_datalink(handle);
  Merger merger{file, choice,
                link == DLT_EN10MB      ? 14U
                : link == DLT_LINUX_SLL ? 16U
                                        : 0U,
                options.packets > 0 ? options.packets : SIZE_MAX, options.mate.empty() ? 0s : kMateIsHeardWithin};
  Instant end = options.seconds > 0 ? host::Now() + FromSeconds(options.seconds) : kNever;
  fmt::print(stderr, "Capturing. Ctrl-C ends it.\n");
  // The kernel hands packets over in batches, so the last ones come after the end.
  for (int result = 0; merger.tally.kept < merger.limit && host::Now() - kLastBatchWithin - merger.delay < end;) {
    const int signals = host::Now() < end ? stop_signals.get() : -1;
    std::array<pollfd, 4> watched = {{{signals, POLLIN},
                                      {mate.descriptor(), POLLIN},
                                      {fileno(pcap_dump_file(file)), 0},  // whose reader may go
                                      {pcap_get_selectable_fd(handle), POLLIN}}};
    poll(watched.data(), watched.size(), result == 1 ? 0 : kBatchDelayMs);
    if (watched[0].revents) end = host::Now();
    if (watched[1].revents) mate.Read(std::bind_front(&Merger::Take, &merger));
    pcap_pkthdr* header = nullptr;
    const uint8_t* frame = nullptr;
    result = pcap_next_ex(handle, &header, &frame);
    if (result < 0) return absl::UnavailableError(pcap_geterr(handle));
    if (result == 1) merger.Take(header->ts, {frame, header->caplen});
    merger.WriteBefore(std::chrono::system_clock::now().time_since_epoch() - merger.delay);
    if (result == 0) pcap_dump_flush(file);  // for a reader at the other end of a pipe
    if (watched[2].revents || ferror(pcap_dump_file(file))) break;
  }
  merger.WriteBefore(Duration::max());
  if (pcap_dump_flush(file) == 0 && !ferror(pcap_dump_file(file))) return merger.tally;
  return absl::DataLossError("cannot write all of " + options.file);
}

}  // namespace

Outcome Capture(const host::Config& config, const Selection& selection, const CaptureOptions& options, Format format) {
  if (options.file == "-" && format == Format::kJson) {
    return absl::InvalidArgumentError("--json needs a file for --write");
  }
  absl::StatusOr<CaptureChoice> choice = Choose(config, selection);
  if (!choice.ok()) return choice.status();
  const absl::StatusOr<Handle> handle = Open(config);
  if (!handle.ok()) return handle.status();
  const auto mate = options.mate.empty() ? std::make_unique<MateCapture>()
                                         : MateCapture::Start(options.mate, selection, pcap_datalink(handle->get()));
  if (!mate.ok()) return mate.status();
  // It holds subscribers' messages. A file that is there already may have been open to all.
  umask(077);
  if (std::error_code none; options.file != "-" && std::filesystem::is_regular_file(options.file, none)) {
    chmod(options.file.c_str(), 0600);
  }
  const std::unique_ptr<pcap_dumper_t, void (*)(pcap_dumper_t*)> file(
      pcap_dump_open(handle->get(), options.file.c_str()), pcap_dump_close);
  if (!file) return absl::UnavailableError(pcap_geterr(handle->get()));

  const absl::StatusOr<Tally> tally = Record(handle->get(), **mate, file.get(), *choice, options);
  if (!tally.ok()) return tally.status();
  pcap_stat statistics{};
  pcap_stats(handle->get(), &statistics);
  const size_t missed = statistics.ps_drop + tally->undecided;
  format == Format::kJson
      ? PrintJson({{"file", options.file}, {"packets", tally->kept}, {"missed", missed}})
      : fmt::print(stderr, "Wrote {} packets, and missed {} at this machine.\n", tally->kept, missed);
  if (tally->undecided > 0) {
    fmt::print(stderr,
               "{} of those missed are of associations that opened meanwhile, and may match. A choice by --peer and "
               "--port alone takes those in.\n",
               tally->undecided);
  }
  if (!config.node.pair.single && (*mate)->descriptor() < 0 && options.file != "-") {
    fmt::print(stderr, "What passes {} is not {}.\n", config.mate().name,
               options.mate.empty() ? "in the file; --mate adds it" : "all in the file, since its capture has ended");
  }
  return Exit::kDone;
}

}  // namespace hitless::cli
