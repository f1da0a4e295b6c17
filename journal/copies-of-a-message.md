# How often a message is copied

**Decision.** A slice of a stream's output is made, gathered and encrypted in the writing thread's own space, and freed there. TLS stays with libssl, since records of our own gained too little.
The gateway now renews a connection's key after 2^24 records.

## The problem

TLS and the copies took about 1.8 µs of a message's 8.4 at 600,000 a second, against a limit of 0.6. These are the passes over a message's bytes on the primary, without the kernel's own copy.

| | before | now |
| --- | --- | --- |
| the log, to the link | gathered; into libssl; encrypted; into a cold queue; into segments; into a batch | the same, but the queue is the thread's own space |
| a delivery, to the application | into a new block; gathered; into libssl; encrypted; into a cold queue | into the thread's space; into libssl; encrypted; back |
| a send, from the application | into libssl; decrypted; out of it; into its frame | the same |
| the log, to the disk | a block cleared; stamped; summed; filled | summed; filled |

A send is then copied into its payload, the log and its packet, as [before](runs.md#cutting-the-work). Our wrong guess was that the number of copies mattered. One within the cache takes 10 ns a message, and what costs is each cold line and each system call.

## What each change gained

In percent of a core, from one profile each of `ten=400` on a shared Xeon. So 4 is 0.1 µs a message.

| change | before | after |
| --- | --- | --- |
| A lent application is read once a millisecond, in up to 128 KiB. Each read costs an acknowledgement, and the loop takes requests only in rounds. | 11.4 | 6.7 |
| Output is encrypted into the thread's space, and deferred bytes are made there. They went back to the loop to be freed, which dated from counts that were not atomic. | 9.2 | 5.8 |
| Common blocks are used again. jemalloc merged and split each of them under a lock. | 3.8 | 0.5 |
| The WAL's blocks are not cleared, and their vector does not grow. | 4.8 | 2.2 |
| Records of our own, in place of libssl's (5c9c896a and dc9f54a0, since removed) | 4.9 | 0 |

The second row was measured together with the last, so about 0.5 of its gain went again. The whole path now takes about 1.2 µs, of which AES-GCM has 0.3 and the kernel 0.45.

An application's frames of 16 to 64 KiB now lie in common blocks too. jemalloc and page faults had 2% of a core for those, and the gain was not measured.

With blocks that are used again, ThreadSanitizer reported a race between the WAL's thread and a block's next use. The last reference had been dropped by the feed, which was not instrumented, and now is.

## The libraries

An echo of 250 bytes over TLS with 4,000 in flight, with everything on four cores of a busy Xeon, one run each. Cells are thousands a second, and then µs of the application and of the primary for each echo.

| | 2.0.1 | now |
| --- | --- | --- |
| C++ | 115; 2.9, 14.4 | 169; 1.9, 8.4 |
| C | 129; 3.1, 13.4 | 153; 2.7, 9.0 |
| Python | 74; 14.3, 16.3 | 150; 4.9, 8.3 |
| `hitless exec`, without its program | 73; 8.1, 18.2 | 89; 8.2, 12.1 |

With one message in flight each made 490 to 770 round trips a second, in both versions.

## The records and the cipher

Records of our own were 200 lines on a boundary of security, for 0.12 µs. We had set the bar at 0.2. They would pass it only with a quicker cipher. These are nanoseconds for one record on a busy Xeon with VAES, one run each.

| | 64 bytes | 1,400 | 16,384 | |
| --- | --- | --- | --- | --- |
| **libcrypto 3.0** | 484 | 1,081 | 6,465 | From 3.1 on it has VAES too, so a later Debian should bring most of the last row's gain. |
| libgcrypt 1.10 | 189 | 914 | 3,619 | Built in 5c9c896a. In FIPS mode it refuses to encrypt under a given nonce, so such a gateway would have died at its first record. |
| Intel's ipsec-mb 1.3 | 48 | 160 | 1,391 | Not built. It is only for x86-64 with AES-NI, so it would need a second implementation beside it. By these figures it would save another 0.23 µs. |

The kernel's TLS was not tried: OpenSSL 3.0 gives it only the sending side of TLS 1.3, and the link is no TCP connection.

libssl never renews a key by itself, though the link reaches RFC 8446's limit of 2^24.5 records in half an hour at this load. Any earlier version follows a renewal, since libssl does.
