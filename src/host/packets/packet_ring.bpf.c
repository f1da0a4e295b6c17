// The filter of a peers' socket. The kernel runs it after the host's firewall and IPsec have passed a packet, and have
// put its fragments together. It moves the packet into the ring for its first chunk. Only INITs stay in the socket.

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/udp.h>
#include <stdbool.h>
#include <stddef.h>
// libbpf's headers need the kernel's types first.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "ring_entry.h"
#include "sorting_rules.h"

enum { kLeaveInSocket = -1, kTaken = 0 };
enum { kCommonHeader = 12 };  // RFC 9260, 3.1

// Without CAP_PERFMON, Linux 6.1 lets a helper write only whole words of eight bytes to the stack.
struct __attribute__((aligned(8))) FirstChunk {
  __u32 checksum_of_packet;
  __u8 type;
  __u8 flags;
  __be16 length;
};
union __attribute__((aligned(8))) Word {
  __u8 bytes[8];
  struct udphdr udp;
};

#define RING(name, mebibytes)             \
  struct {                                \
    __uint(type, BPF_MAP_TYPE_RINGBUF);   \
    __uint(max_entries, mebibytes << 20); \
  } name SEC(".maps")

RING(established, 16);  // a tenth of a second at the highest load
RING(cookies, 4);
RING(heartbeats, 2);

static __always_inline long LoadFromIpHeader(struct __sk_buff* packet, __u32 offset, void* to, __u32 size) {
  return bpf_skb_load_bytes_relative(packet, offset, to, size, BPF_HDR_START_NET);
}

// The verifier wants `room` to be a constant. A full ring drops the packet, as a full socket would.
static __always_inline struct RingEntry* CopyInto(void* ring, struct __sk_buff* packet, __u32 offset, __u64 size,
                                                  const __u32 room) {
  struct RingEntry* const entry = bpf_ringbuf_reserve(ring, sizeof *entry + room, 0);
  if (!entry) return NULL;
  entry->size = 0;
  // The barriers keep the compiler from leaving out or merging the two bounds, which the verifier needs to see.
  barrier_var(size);
  if (size > room) return entry;
  barrier_var(size);
  if (size > kCommonHeader && bpf_skb_load_bytes(packet, offset, entry + 1, size) == 0) entry->size = size;
  return entry;
}

// With the kernel's eight bytes, each entry fills whole cache lines.
static __always_inline struct RingEntry* Copy(void* ring, struct __sk_buff* packet, __u32 offset, __u32 size) {
  if (size <= 72) return CopyInto(ring, packet, offset, size, 72);
  if (size <= 136) return CopyInto(ring, packet, offset, size, 136);
  if (size <= 328) return CopyInto(ring, packet, offset, size, 328);
  if (size <= 712) return CopyInto(ring, packet, offset, size, 712);
  if (size <= 1480) return CopyInto(ring, packet, offset, size, 1480);
  if (size <= 9160) return CopyInto(ring, packet, offset, size, 9160);
  return CopyInto(ring, packet, offset, size, 65544);
}

static __always_inline void NoteAddress(struct __sk_buff* packet, __u32 ipv4_at, __u32 ipv6_at, __u32 words[4]) {
  if (packet->protocol == bpf_htons(ETH_P_IP)) {
    words[0] = words[1] = 0;
    words[2] = bpf_htonl(0xffff);
    LoadFromIpHeader(packet, ipv4_at, &words[3], sizeof(__u32));
  } else {
    LoadFromIpHeader(packet, ipv6_at, words, 4 * sizeof(__u32));
  }
}

// With an early return the compiler would index the table at run time, which needs CAP_PERFMON.
static __always_inline int QueueOf(__u8 first_chunk, bool is_alone) {
  int queue = kQueueOfTheRest;
#pragma unroll
  for (size_t index = 0; index < sizeof kSortingRules / sizeof *kSortingRules; ++index) {
    const struct SortingRule rule = kSortingRules[index];
    if (first_chunk == rule.first_chunk && (is_alone || !rule.only_if_alone)) queue = rule.queue;
  }
  return queue;
}

// The SCTP packet begins at `offset`.
static __always_inline int Sort(struct __sk_buff* packet, __u32 offset, bool over_udp, __u16 remote_udp_port) {
  struct FirstChunk first = {};
  if (bpf_skb_load_bytes(packet, offset + kCommonHeader - sizeof(__u32), &first, sizeof first) != 0) return kTaken;
  const __u32 size = packet->len - offset;
  const int queue = QueueOf(first.type, size <= bpf_ntohs(first.length) + kMostBesideLoneChunk);
  if (queue == kQueueOfInits) return kLeaveInSocket;
  void* ring = &established;
  if (queue == kQueueOfCookies) ring = &cookies;
  if (queue == kQueueOfHeartbeats) ring = &heartbeats;

  struct RingEntry* const entry = Copy(ring, packet, offset, size);
  if (!entry) return kTaken;
  entry->arrived_at = bpf_ktime_get_ns();
  NoteAddress(packet, offsetof(struct iphdr, daddr), offsetof(struct ipv6hdr, daddr), entry->local);
  NoteAddress(packet, offsetof(struct iphdr, saddr), offsetof(struct ipv6hdr, saddr), entry->remote);
  entry->remote_udp_port = remote_udp_port;
  entry->over_udp = over_udp;
  bpf_ringbuf_submit(entry, 0);
  return kTaken;
}

SEC("socket") int over_udp(struct __sk_buff* packet) {
  union Word header = {};
  if (bpf_skb_load_bytes(packet, 0, &header, sizeof header) != 0) return kTaken;
  return Sort(packet, sizeof header.udp, true, bpf_ntohs(header.udp.source));
}

// A raw IPv4 socket is shown the IP header too (RFC 791, 3.1).
SEC("socket") int over_ip(struct __sk_buff* packet) {
  union Word header = {};
  if (packet->protocol == bpf_htons(ETH_P_IP)) bpf_skb_load_bytes(packet, 0, &header, sizeof header);
  return Sort(packet, (header.bytes[0] & 0x0f) * 4, false, 0);
}
