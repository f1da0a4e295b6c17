#pragma once

#include <linux/types.h>

// Which queue a peer's packet belongs in. Both kinds of socket filter are made from this table, so it is written in C.
//
// INITs and COOKIE ECHOs have their own, so that they survive an avalanche of peers that all connect at once, and a
// flood of them crowds out no live association. So have lone HEARTBEATs and their answers, which need not wake anybody.
enum { kQueueOfInits, kQueueOfCookies, kQueueOfHeartbeats, kQueueOfTheRest };

struct SortingRule {
  __u8 first_chunk;  // its type (RFC 9260, 3.2)
  __u8 only_if_alone;
  __u8 queue;
};

static const struct SortingRule kSortingRules[] = {
    {1, 0, kQueueOfInits},       // INIT
    {10, 0, kQueueOfCookies},    // COOKIE ECHO
    {4, 1, kQueueOfHeartbeats},  // HEARTBEAT
    {5, 1, kQueueOfHeartbeats},  // HEARTBEAT ACK
};

// A chunk is alone if its packet is longer by no more than this: the common header, and padding.
enum { kMostBesideLoneChunk = 12 + 3 };
