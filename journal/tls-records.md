# The streams' bytes: records without libssl, and fewer copies

**Decision.** OpenSSL makes the handshake, and `TlsRecords` then frames and encrypts the records with libcrypto's AES-GCM. A slice of output is made, gathered and encrypted in the writing thread's own space.
The wire is unchanged, and the client library keeps libssl, so every test of an application checks one implementation against the other.

## The problem

TLS and the copies took about 1.8 µs of a message's 8.4 at 600,000 a second, against a limit of 0.6. These are the passes over a message's bytes on the primary, without the kernel's own copy.

| | before | now |
| --- | --- | --- |
| the log, to the link | gathered; into libssl; encrypted; into a queue; into segments; into a batch | gathered; encrypted; into segments; into a batch |
| a delivery, to the application | into a new block; gathered; into libssl; encrypted; into a queue | into the thread's space; encrypted |
| a send, from the application | into libssl; decrypted; out of it; into its frame | decrypted; into its frame |
| the log, to the disk | a block cleared; stamped; summed; filled | summed; filled |

A send is then copied into its payload, the log and its packet, as [before](runs.md#cutting-the-work).

## The cipher

Nanoseconds for one record, on a busy Xeon with VAES, one run each.

| | 64 bytes | 1,400 | 16,384 | |
| --- | --- | --- | --- | --- |
| **libcrypto 3.0** | 484 | 1,081 | 6,465 | From 3.1 on it has VAES too. |
| libgcrypt 1.10 | 189 | 914 | 3,619 | Built in a347a9ce. On a host in FIPS mode it refuses to encrypt under a given nonce, so the gateway would have died at its first record. |
| Intel's ipsec-mb 1.3 | 48 | 160 | 1,391 | Not built. It is only for x86-64 with AES-NI, so it would need a second implementation beside it. By these figures it would save 0.2 µs a message. |

The kernel's TLS was not tried: OpenSSL 3.0 gives it only the sending side of TLS 1.3, and the link is no TCP connection.

[Earlier](one-pool.md#tls-and-the-streams-copies) we had refused records of our own, for the sake of key updates and alerts. Those are twenty lines. And libssl never renews a key by itself, though the link reaches
RFC 8446's limit of 2^24.5 records in half an hour at this load. The gateway now does, and 2.0.1 follows that.

## The other changes

- **Deferred bytes are freed by the thread that makes them.** They went back to the loop, which dated from counts that were not atomic.
- **Common blocks are used again.** jemalloc merged and split each of them under a lock.
- **A lent application is read once a millisecond,** in up to 128 KiB. Each read costs an acknowledgement, and the loop takes requests only in rounds.
