// The filter of a peers' socket. The kernel runs it after the host's firewall and IPsec have passed a packet, and have
// put its fragments together. It moves the packet into the ring for its first chunk. Only INITs stay in the socket.

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/udp.h>
#include <stddef.h>
// libbpf's headers need the kernel's types first.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "ring_entry.h"

enum { kLeaveInSocket = -1, kTaken = 0 };
// RFC 9260, 3.1 and 3.2
enum { kCommonHeader = 12, kMostPadding = 3, kInit = 1, kHeartbeat = 4, kHeartbeatAck = 5, kCookieEcho = 10 };

struct ChunkHeader {
  __u8 type;
  __u8 flags;
  __be16 length;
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
static __always_inline int Put(void* ring, const struct RingEntry* head, struct __sk_buff* packet, __u32 offset,
                               const __u32 room) {
  struct RingEntry* const entry = bpf_ringbuf_reserve(ring, sizeof *entry + room, 0);
  if (!entry) return kTaken;
  *entry = *head;
  __u64 size = head->size;
  asm volatile("" : "+r"(size));  // Or the compiler would leave out the bounds that the verifier needs to see.
  if (size == 0 || size > room || bpf_skb_load_bytes(packet, offset, entry + 1, size) != 0) entry->size = 0;
  bpf_ringbuf_submit(entry, 0);
  return kTaken;
}

// The SCTP packet begins at `offset`.
static __always_inline int Sort(struct __sk_buff* packet, __u32 offset, struct RingEntry* head) {
  struct ChunkHeader first;
  if (bpf_skb_load_bytes(packet, offset + kCommonHeader, &first, sizeof first) != 0) return kTaken;
  if (first.type == kInit) return kLeaveInSocket;

  head->arrived_at = bpf_ktime_get_ns();
  head->size = packet->len - offset;
  if (packet->protocol == bpf_htons(ETH_P_IP)) {
    head->local[2] = head->remote[2] = bpf_htonl(0xffff);
    LoadFromIpHeader(packet, offsetof(struct iphdr, daddr), &head->local[3], sizeof(__u32));
    LoadFromIpHeader(packet, offsetof(struct iphdr, saddr), &head->remote[3], sizeof(__u32));
  } else {
    LoadFromIpHeader(packet, offsetof(struct ipv6hdr, daddr), head->local, sizeof head->local);
    LoadFromIpHeader(packet, offsetof(struct ipv6hdr, saddr), head->remote, sizeof head->remote);
  }

  void* ring = &established;
  if (first.type == kCookieEcho) ring = &cookies;
  if ((first.type == kHeartbeat || first.type == kHeartbeatAck) &&
      head->size <= kCommonHeader + bpf_ntohs(first.length) + kMostPadding) {
    ring = &heartbeats;
  }
  // With the kernel's eight bytes, each entry fills whole cache lines.
  if (head->size <= 72) return Put(ring, head, packet, offset, 72);
  if (head->size <= 136) return Put(ring, head, packet, offset, 136);
  if (head->size <= 328) return Put(ring, head, packet, offset, 328);
  if (head->size <= 712) return Put(ring, head, packet, offset, 712);
  if (head->size <= 1480) return Put(ring, head, packet, offset, 1480);
  if (head->size <= 9160) return Put(ring, head, packet, offset, 9160);
  if (head->size <= 65544) return Put(ring, head, packet, offset, 65544);
  return kTaken;
}

SEC("socket") int over_udp(struct __sk_buff* packet) {
  struct udphdr udp;
  if (bpf_skb_load_bytes(packet, 0, &udp, sizeof udp) != 0) return kTaken;
  struct RingEntry head = {.remote_udp_port = bpf_ntohs(udp.source), .over_udp = 1};
  return Sort(packet, sizeof udp, &head);
}

// A raw IPv4 socket is shown the IP header too (RFC 791, 3.1).
SEC("socket") int over_ip(struct __sk_buff* packet) {
  __u8 version_and_length = 0;
  if (packet->protocol == bpf_htons(ETH_P_IP)) bpf_skb_load_bytes(packet, 0, &version_and_length, 1);
  struct RingEntry head = {};
  return Sort(packet, (version_and_length & 0x0f) * 4, &head);
}
