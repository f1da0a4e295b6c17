#pragma once

#include <linux/types.h>

// The memory that the daemon shares with fence.bpf.c, and so written in C.

enum {
  kFenceAddresses = 8,      // four for each side
  kFenceGeneration = 0xff,  // the bits of a mark that count the fence's openings
};

struct FenceAddress {
  __u32 words[4];  // IPv4 in its mapped form; all zero if unused
  __u32 side;
};

struct FenceState {
  __s64 deadline;      // CLOCK_MONOTONIC, in nanoseconds
  __s64 clock_offset;  // by which that clock is ahead of the host's, in the daemon's time namespace
  __u32 mark;
  __u32 udp_port;    // of SCTP over UDP
  __u32 claimed[2];  // by side
  struct FenceAddress addresses[kFenceAddresses];
  __u8 shadow_mac[6];  // all zero without shadowing
};
