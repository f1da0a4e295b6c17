#pragma once

#include <linux/types.h>

// What packet_ring.bpf.c writes before each packet, and so written in C.
struct RingEntry {
  __u64 arrived_at;  // CLOCK_MONOTONIC of the host, in nanoseconds
  __u32 local[4];    // IPv4 in its mapped form
  __u32 remote[4];
  __u32 size;             // of the packet
  __u16 remote_udp_port;  // zero directly over IP
  __u16 over_udp;
};
