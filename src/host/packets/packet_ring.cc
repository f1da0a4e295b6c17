#include "host/packets/packet_ring.h"

#include <bpf/libbpf.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>

#include "host/packets/ring_entry.h"
#include "host/system/errors.h"

namespace hitless::host {

extern const ByteView kRingProgram;  // packet_ring.bpf.c, as the build compiled it

namespace {

// The kernel maps a ring twice in a row, so that no entry is split. Only one entry ever reaches into the second.
constexpr size_t kLargestRingEntry = 128 * kKiB;
constexpr size_t kRingReadAhead = 1024;

size_t PageSize() {
  static const auto size = static_cast<size_t>(getpagesize());
  return size;
}

IpAddress AddressIn(const __u32 (&words)[4]) { return {std::bit_cast<decltype(IpAddress::octets)>(words)}; }

}  // namespace

absl::StatusOr<std::unique_ptr<PacketRing>> PacketRing::Map(int descriptor, size_t size) {
  std::unique_ptr<PacketRing> ring(new PacketRing(descriptor, size));
  void* const ours = mmap(nullptr, PageSize(), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (ours == MAP_FAILED) return SystemError("map a packet ring");
  ring->read_position_ = static_cast<uint64_t*>(ours);
  void* const kernels = mmap(nullptr, PageSize() + size + kLargestRingEntry, PROT_READ, MAP_SHARED, descriptor,
                             static_cast<off_t>(PageSize()));
  if (kernels == MAP_FAILED) return SystemError("map a packet ring");
  ring->write_position_ = static_cast<uint64_t*>(kernels);
  return ring;
}

PacketRing::~PacketRing() {
  if (read_position_) munmap(read_position_, PageSize());
  if (write_position_) munmap(write_position_, PageSize() + size_ + kLargestRingEntry);
}

PacketSource PacketRing::source() {
  return {descriptor_, [this](ReceiveSpace&, const PacketHandler& handler) { return Read(handler); },
          [this] { return Now() - latest_arrival_; },
          [this](bool watched) {
            watched_ = watched;
            FreeWhatWasRead();
          }};
}

// For a reader that has caught up, the kernel interrupts its own core at the next packet. So one that needs no wake-up
// never seems to have.
void PacketRing::FreeWhatWasRead() {
  std::atomic_ref(*read_position_).store(watched_ || position_ == 0 ? position_ : position_ - BPF_RINGBUF_HDR_SZ);
}

// The layout is that of the kernel's Documentation/bpf/ringbuf.rst. libbpf would hand over one entry at a time.
size_t PacketRing::Read(const PacketHandler& handler) {
  uint8_t* const entries = reinterpret_cast<uint8_t*>(write_position_) + PageSize();
  const uint64_t end = std::atomic_ref(*write_position_).load(std::memory_order_acquire);
  uint64_t position = position_;
  std::array<sctp::Datagram, ReceiveSpace::kSlots> datagrams;
  size_t count = 0;
  const RingEntry* entry = nullptr;
  for (uint64_t fetched = position; position != end && count < datagrams.size(); ++count) {
    for (; fetched < std::min(end, position + kRingReadAhead); fetched += kCacheLine) {
      __builtin_prefetch(&entries[fetched & (size_ - 1)]);
    }
    uint8_t* const at = &entries[position & (size_ - 1)];
    const uint32_t length = std::atomic_ref(*reinterpret_cast<uint32_t*>(at)).load(std::memory_order_acquire);
    if (length & BPF_RINGBUF_BUSY_BIT) break;
    position += BPF_RINGBUF_HDR_SZ + length;

    entry = reinterpret_cast<const RingEntry*>(at + BPF_RINGBUF_HDR_SZ);
    const sctp::Route route{AddressIn(entry->local), AddressIn(entry->remote), entry->remote_udp_port,
                            entry->over_udp ? sctp::Transport::kUdp : sctp::Transport::kIp};
    datagrams[count] = {route, {reinterpret_cast<const uint8_t*>(entry + 1), entry->size}};
  }
  if (!entry) return 0;
  latest_arrival_ = Instant(Duration(entry->arrived_at)) + clock_offset_;
  handler(std::span(datagrams).first(count));
  position_ = position;
  FreeWhatWasRead();
  return count;
}

absl::StatusOr<std::unique_ptr<PacketRings>> PacketRings::Load() {
  libbpf_set_print(nullptr);
  auto rings = std::make_unique<PacketRings>();
  rings->object_ = {bpf_object__open_mem(kRingProgram.data(), kRingProgram.size(), nullptr), bpf_object__close};
  if (!rings->object_ || bpf_object__load(rings->object_.get()) != 0) return SystemError("load the packet rings");
  using enum PacketQueue;
  for (const auto& [queue, name] :
       {std::pair{kCookies, "cookies"}, {kHeartbeats, "heartbeats"}, {kEstablished, "established"}}) {
    const bpf_map* const map = bpf_object__find_map_by_name(rings->object_.get(), name);
    auto ring = PacketRing::Map(bpf_map__fd(map), bpf_map__max_entries(map));
    if (!ring.ok()) return ring.status();
    rings->rings_[static_cast<size_t>(queue)] = *std::move(ring);
  }
  return rings;
}

absl::Status PacketRings::Serve(int socket, sctp::Transport transport) const {
  const char* const name = transport == sctp::Transport::kUdp ? "over_udp" : "over_ip";
  const int program = bpf_program__fd(bpf_object__find_program_by_name(object_.get(), name));
  return SetOption(socket, SOL_SOCKET, SO_ATTACH_BPF, program) ? absl::OkStatus()
                                                               : SystemError("attach the packet rings to a socket");
}

}  // namespace hitless::host
