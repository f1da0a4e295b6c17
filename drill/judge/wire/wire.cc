#include "judge/wire/wire.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include "judge/evidence/binary_file.h"
#include "judge/evidence/bins.h"
#include "judge/evidence/terms.h"
#include "judge/wire/flow.h"

namespace hitless::judge {
namespace {

// From the drill's command to the last ABORT of a peer with many associations.
constexpr Duration kLongestAbort = 2s;

// What has waited in a peer's host for an answer to ARP leaves within this time. It has waited for longer.
constexpr Duration kBurst = 100ms;

// An acknowledged TSN can be sent again by a machine that slept through the acknowledgement, or whose SACK was lost.
Duration TsnMemory(const Run& run) {
  Duration longest{0};
  for (const Fault& fault : run.faults) {
    if (fault.IsOnMachine() && fault.end != kNever) longest = std::max(longest, fault.end - fault.begin);
  }
  return longest + 10s;
}

// What an address stands for.
struct Host {
  std::optional<size_t> peer;
  std::optional<size_t> gateway_address;
};

// The latest pause in what one address of a peer sends to one of the gateway's.
struct Pause {
  Time begin;
  Time end;
  Time last_packet;

  void OnPacket(Time now) {
    if (now - last_packet > kBurst) begin = last_packet, end = now;
    last_packet = now;
  }
};

struct Capture {
  BinaryFile<Sighting> file;
  const Sighting* next = nullptr;
  std::vector<Host> hosts = std::vector<Host>(UINT16_MAX + 1);
  bool complete = false;
  std::optional<unsigned> next_forwarded_in;  // The residue of an epoch, for the next packet and for the one in hand.
  std::optional<unsigned> forwarded_in;
  absl::flat_hash_map<std::pair<uint16_t, uint16_t>, Pause> pauses;  // By source and destination.
  Pause pause;                                                       // That of the packet in hand, if it is a peer's.
};

class WireReader {
 public:
  WireReader(const Run& run, Time destruction) : run_(run), destruction_(destruction) {
    wire_.acknowledged.resize(run.associations());
    wire_.transmitted.resize(run.associations());
    wire_.retransmissions.resize(run.profiles.size());
    wire_.disowned_shutdowns.resize(run.peers.size());
    wire_.first_output.assign(terms_.size(), kNever);
    wire_.to_address.fill(std::vector<uint32_t>(bins_.count()));
    for (const Origin machine : {Origin::kMachineA, Origin::kMachineB})
      wire_.from_machine[machine].resize(bins_.count());
  }

  void Read(const Sighting& sighting, Capture& capture) {
    time_ = TimeOf(sighting.time_ns);
    switch (sighting.kind) {
      case Sighting::Kind::kAddress:
        capture.hosts[sighting.source] = Identify(sighting.address);
        return;
      case Sighting::Kind::kDropped:
        return wire_.findings.Add(Defect::kCaptureDropped, sighting.dropped, [&] { return When(); });
      case Sighting::Kind::kEnd:
        capture.complete = time_ >= run_.end;
        return;
      case Sighting::Kind::kUnreachable:
        if (sighting.origin != Origin::kPeers) Find(Defect::kUnreachable, sighting);
        return;
      case Sighting::Kind::kUndecodable:
        return Find(Defect::kUndecodable, sighting);
      case Sighting::Kind::kForwarded:
        capture.next_forwarded_in = sighting.flags;
        return;
      case Sighting::Kind::kFirstChunk:
        capture.forwarded_in = std::exchange(capture.next_forwarded_in, std::nullopt);
        if (sighting.origin == Origin::kPeers) {
          Pause& pause = capture.pauses[{sighting.source, sighting.destination}];
          pause.OnPacket(time_);
          capture.pause = pause;
        }
        CountPacket(sighting, capture.hosts[sighting.destination]);
        [[fallthrough]];
      case Sighting::Kind::kNextChunk:
        const Host& far_end = capture.hosts[sighting.origin == Origin::kPeers ? sighting.source : sighting.destination];
        if (far_end.peer && time_ <= run_.end) ReadChunk(sighting, *far_end.peer, capture);
    }
  }

  Wire& wire() { return wire_; }

 private:
  Host Identify(const IpAddress& address) const {
    Host host;
    for (size_t index = 0; index < run_.peers.size(); ++index) {
      const std::vector<IpAddress>& addresses = run_.peers[index].addresses;
      if (std::count(addresses.begin(), addresses.end(), address) != 0) host.peer = index;
    }
    for (size_t index = 0; index < run_.addresses.size(); ++index) {
      const std::vector<IpAddress>& addresses = run_.addresses[index];
      if (std::count(addresses.begin(), addresses.end(), address) != 0) host.gateway_address = index;
    }
    return host;
  }

  void CountPacket(const Sighting& chunk, const Host& destination) {
    ++wire_.packets;
    if (time_ < run_.load_start || time_ > run_.end) return;
    if (chunk.origin != Origin::kPeers)
      ++wire_.from_machine.try_emplace(chunk.origin, bins_.count()).first->second[bins_.Of(time_)];
    if (destination.gateway_address) ++wire_.to_address.at(*destination.gateway_address)[bins_.Of(time_)];
  }

  void ReadChunk(const Sighting& chunk, size_t peer, const Capture& capture) {
    const Direction direction = chunk.origin == Origin::kPeers ? kInbound : kOutbound;
    const uint32_t ports = direction == kInbound ? uint32_t{chunk.source_port} << 16 | chunk.destination_port
                                                 : uint32_t{chunk.destination_port} << 16 | chunk.source_port;
    wire_.aborts += time_ >= run_.load_start && chunk.type == ChunkType::kAbort;
    wire_.inits += time_ >= run_.load_start && chunk.type == ChunkType::kInit;
    Flow& flow = flows_[uint64_t{peer} << 32 | ports];
    switch (flow.Follow(chunk, direction)) {
      case Flow::Event::kStray:
        return;
      case Flow::Event::kDisowned:
        ++wire_.disowned_shutdowns[peer];
        return;
      case Flow::Event::kAbort:
        if (direction == kOutbound || !WasToldToAbort(peer)) FindRestart(Defect::kAbort, chunk, peer);
        return;
      case Flow::Event::kInit:
        if (direction == kInbound && WasHeldBack(capture.pause, flow.latest())) return;
        return FindRestart(Defect::kInit, chunk, peer);
      case Flow::Event::kTagChange:
        return FindRestart(Defect::kTagChange, chunk, peer);
      case Flow::Event::kShutdown:
        if (direction == kOutbound) FindRestart(Defect::kShutdown, chunk, peer);
        [[fallthrough]];
      case Flow::Event::kOnAssociation:
        if (chunk.type == ChunkType::kData) ReadData(chunk, direction, flow.latest(), peer);
        if (chunk.type == ChunkType::kSack || chunk.type == ChunkType::kShutdown) {
          ReadAcknowledgement(chunk, Opposite(direction), flow.latest());
        }
        if (direction == kOutbound && (chunk.type == ChunkType::kData || chunk.type == ChunkType::kSack)) {
          CheckTerm(chunk, flow.latest(), peer, capture.forwarded_in);
        }
    }
  }

  void ReadData(const Sighting& chunk, Direction direction, Flow::Association& association, size_t peer) {
    association.data[direction].Forget(time_, tsn_memory_);
    switch (association.data[direction].OnData(chunk)) {
      case TsnWindow::Transmission::kFirst:
        if ((chunk.flags & kFirstFragment) == 0) return;
        ++wire_.messages[direction];
        if (chunk.data.association < run_.associations())
          wire_.transmitted[chunk.data.association][direction].Insert(chunk.data.id);
        return;
      case TsnWindow::Transmission::kRepeat:
        ++wire_.retransmissions[run_.peers[peer].profile][direction];
        return;
      case TsnWindow::Transmission::kDifferent:
        Find(Defect::kTsnReused, chunk, peer);
    }
  }

  void ReadAcknowledgement(const Sighting& chunk, Direction of_data, Flow::Association& association) {
    association.data[of_data].OnAcknowledgement(chunk.acknowledgement, [this, of_data](uint32_t index, uint32_t id) {
      if (index >= run_.associations()) return;  // A corrupt payload, as its receiver will say.
      Wire::Acknowledged& acknowledged = wire_.acknowledged[index][of_data];
      acknowledged.all.Insert(id);
      if (time_ > destruction_) acknowledged.since_destruction.Insert(id);
    });
  }

  // Every DATA and SACK belongs to a term, and an association never goes back to an earlier one. A packet belongs to
  // the machine that sent it, unless it names an epoch of the mate's. Heartbeats and handshakes may come from either.
  void CheckTerm(const Sighting& chunk, Flow::Association& association, size_t peer,
                 std::optional<unsigned> forwarded_in) {
    if (terms_.empty()) return;
    const std::optional<size_t> term = forwarded_in ? FindTermOfForwarded(terms_, chunk.origin, *forwarded_in, time_)
                                                    : FindTerm(terms_, chunk.origin, time_);
    if (!term || *term < association.term) return Find(Defect::kStaleOutput, chunk, peer);
    association.term = *term;
    wire_.first_output[*term] = std::min(wire_.first_output[*term], time_);
  }

  // While an address is dead, a peer's host keeps its packets for it, the INITs of a dial that it then gives up too.
  // They come in one burst when the address answers, and are older than an association that has opened meanwhile.
  bool WasHeldBack(const Pause& pause, const Flow::Association& association) const {
    const auto explains = [&](const Fault& fault) {
      return fault.host != "arbiter" && std::max(fault.begin, pause.begin) < fault.end &&
             fault.begin < association.opened;
    };
    return pause.begin < association.opened && association.opened < pause.end && time_ - pause.end < kBurst &&
           std::any_of(run_.faults.begin(), run_.faults.end(), explains);
  }

  bool WasToldToAbort(size_t peer) const {
    return std::any_of(run_.faults.begin(), run_.faults.end(), [&](const Fault& fault) {
      return fault.action == "abort" && fault.host == run_.peers[peer].name && time_ >= fault.begin &&
             time_ < fault.begin + kLongestAbort;
    });
  }

  void FindRestart(Defect defect, const Sighting& chunk, size_t peer) {
    if (!run_.expect.restarts_allowed && !run_.KilledPeer(peer, time_)) Find(defect, chunk, peer);
  }

  void Find(Defect defect, const Sighting& sighting, std::optional<size_t> peer = std::nullopt) {
    if (time_ > run_.end) return;
    wire_.findings.Add(defect, 1, [&] {
      if (sighting.origin == Origin::kPeers) {
        return peer ? fmt::format("from {} port {} {}", run_.peers[*peer].name, sighting.source_port, When())
                    : "from a peer " + When();
      }
      const std::string to =
          peer ? fmt::format(" to {} port {}", run_.peers[*peer].name, sighting.destination_port) : "";
      return fmt::format("from machine {}{} {}", kMachineNames.at(static_cast<size_t>(sighting.origin)), to, When());
    });
  }

  std::string When() const { return fmt::format("at {:.4f} s", run_.SecondsInto(time_)); }

  const Run& run_;
  const Time destruction_;
  const std::vector<Term> terms_ = TermsOf(run_);
  const Bins bins_{run_};
  const Duration tsn_memory_ = TsnMemory(run_);
  absl::flat_hash_map<uint64_t, Flow> flows_;
  Time time_;  // Of the sighting in hand.
  Wire wire_;
};

Capture* Earliest(std::vector<Capture>& captures) {
  Capture* earliest = nullptr;
  for (Capture& capture : captures) {
    if (capture.next == nullptr) continue;
    if (earliest == nullptr || capture.next->time_ns < earliest->next->time_ns) earliest = &capture;
  }
  return earliest;
}

}  // namespace

Wire ReadWire(const Run& run, Time destruction) {
  std::vector<Capture> captures;
  for (const std::filesystem::path& path : run.captures) captures.push_back({BinaryFile<Sighting>(path)});
  for (Capture& capture : captures) capture.next = capture.file.Next();
  WireReader reader(run, destruction);
  while (Capture* capture = Earliest(captures)) {
    reader.Read(*capture->next, *capture);
    capture->next = capture->file.Next();
  }
  for (size_t index = 0; index < captures.size(); ++index) {
    reader.wire().findings.Add(Defect::kCaptureCutShort, captures[index].complete ? 0 : 1,
                               [&] { return run.captures[index].filename().string(); });
  }
  return std::move(reader.wire());
}

}  // namespace hitless::judge
