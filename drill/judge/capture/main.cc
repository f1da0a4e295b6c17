// hitless-capture: records what enters the peers' network, for the judge. See drill/judge/README.md.
#include <net/ethernet.h>
#include <pcap/pcap.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <iostream>
#include <optional>

#include "judge/capture/rings.h"
#include "wire/gso_batch.h"

namespace hitless::judge {
namespace {

struct Options {
  std::string out;
  std::string pcap;
  std::vector<std::string> machines;
  std::vector<std::string> peers;
  std::string rogue;
  uint16_t udp_port = 0;
  size_t ring_mebibytes = 256;
};

volatile std::sig_atomic_t stopping = 0;

class PcapFile {
 public:
  explicit PcapFile(const std::string& path) {
    if (dumper_.reset(pcap_dump_open(format_.get(), path.c_str())); !dumper_) {
      throw std::runtime_error(pcap_geterr(format_.get()));
    }
  }

  void Write(const Frame& frame) {
    const auto uncoupled =
        frame.segment_size != 0 ? wire::UncoupleGsoBatch(frame.bytes, ETHER_HDR_LEN) : std::vector<Bytes>();
    if (uncoupled.empty()) Write(frame.time_ns, frame.bytes);
    for (const Bytes& each : uncoupled) Write(frame.time_ns, each);
  }

 private:
  void Write(int64_t time_ns, ByteView bytes) {
    const auto size = static_cast<uint32_t>(bytes.size());
    const pcap_pkthdr header{{time_ns / std::nano::den, time_ns % std::nano::den}, size, size};
    pcap_dump(reinterpret_cast<u_char*>(dumper_.get()), &header, bytes.data());
  }

  static constexpr int kLargestFrame = 1 << 18;
  std::unique_ptr<pcap_t, decltype(&pcap_close)> format_{
      pcap_open_dead_with_tstamp_precision(DLT_EN10MB, kLargestFrame, PCAP_TSTAMP_PRECISION_NANO), pcap_close};
  std::unique_ptr<pcap_dumper_t, decltype(&pcap_dump_close)> dumper_{nullptr, pcap_dump_close};
};

void Capture(const Options& options) {
  std::ofstream out(options.out, std::ios::binary);
  std::optional<PcapFile> pcap;
  if (!options.pcap.empty()) pcap.emplace(options.pcap);
  Rings rings(
      options.udp_port != 0 ? AtPeers(options.machines, options.udp_port) : InSwitch(options.machines, options.peers),
      options.ring_mebibytes);
  Digester digester;
  if (!options.rogue.empty()) digester.Ignore(options.rogue);
  std::vector<Sighting>& sightings = digester.sightings();
  const auto write = [&] {
    if (const uint32_t dropped = rings.TakeDropCount(); dropped != 0) {
      sightings.push_back({.time_ns = NowNs(), .kind = Sighting::Kind::kDropped, .dropped = dropped});
    }
    out.write(reinterpret_cast<const char*>(sightings.data()),
              std::ssize(sightings) * std::streamsize{sizeof(Sighting)});
    if (!out.flush()) throw std::runtime_error("cannot write " + options.out);
    sightings.clear();
  };
  const auto copy_some = [&] {
    rings.Read([&](const Frame& frame) {
      digester.Digest(frame);
      if (pcap) pcap->Write(frame);
    });
    write();
  };
  write();
  std::cout << "ready" << std::endl;
  while (stopping == 0) copy_some();
  const int64_t stopped_ns = NowNs();
  while (rings.read_until_ns() < stopped_ns) copy_some();  // What entered before the signal is still in the rings.
  sightings.push_back({.time_ns = stopped_ns, .kind = Sighting::Kind::kEnd});
  write();
}

}  // namespace
}  // namespace hitless::judge

int main(int argc, char** argv) {
  hitless::judge::Options options;
  CLI::App app("Records the SCTP chunks that enter a switch, and through which port, for hitless-judge.");
  app.add_option("--out", options.out, "The file for the judge")->required();
  app.add_option("--machine", options.machines, "A machine's port, as a=PORT or b=PORT")->required();
  CLI::App* const vantage = app.add_option_group("vantage")->require_option(1);
  vantage->add_option("--peers", options.peers, "The peers' ports")->delimiter(',');
  vantage->add_option("--at-peers", options.udp_port,
                      "Stand on the peers' machine: the gateway's UDP port. --machine then takes addresses");
  app.add_option("--rogue", options.rogue, "Leave out what is sent to this address");
  app.add_option("--pcap", options.pcap, "Also write every frame to this pcap file");
  app.add_option("--ring-mib", options.ring_mebibytes, "The size of the rings together")->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  for (const int signal : {SIGTERM, SIGINT}) std::signal(signal, [](int) { hitless::judge::stopping = 1; });
  try {
    hitless::judge::Capture(options);
  } catch (const std::exception& error) {
    std::cerr << "hitless-capture: " << error.what() << '\n';
    return 2;
  }
}
