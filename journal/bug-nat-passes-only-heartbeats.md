# A NAT's rejection of the second path ended associations

**Found by** the outside test of the core. Behind Linux's NAT, over IP, one switchover ended 10 of 12 associations that had been reopened on the same ports. So could 15 s of quiet.

**Cause.** Connection tracking learns the tags from the handshake. On another path it may keep an earlier association's, or its closed state, and then passes heartbeats alone. We took their answers for proof.
So one ICMP error ended the association. Without ICMP, each answered heartbeat drew the DATA back to that path.

**Fix.** Over IP, a rejection of another path is checked on that of the handshake, unless that has failed or has been unusable for a second.
A path that was rejected, or has lost DATA or SACKs twice in a row, stays a second choice until its next regular heartbeat.

**Measured.** The scripts lost no association in eight runs. The longest waits were 0.1 to 1.0 s after a change of roles, and 2.1 s after the quiet.

**Cost.** A peer that has really gone is found out a round trip later. After two losses in a row, traffic may go through the standby for one `heartbeat_interval_ms`.

**Tests.** `NatWithStaleTags.*`.

## A late copy

The simulator's `walls`, seed 2703038288, lost an association with no fault. With shadowing both machines heard a NAT's ABORT, and the standby's copy came 37 ms later, when the path had begun to work.
A rejection that may be a copy now ends nothing (`Nat.LateCopyOfARejectionEndsNothing`).

## What is left

A second outside test found these, which the code before the fix has too.

- Without adoption, the crash of the dialled machine stalled a reopened association that had been quiet for 14 s, for up to 66 s. The NAT had probably forgotten the second path, which we probe only every 30 s.
- After a switchover, a carrier peer aborted 0.5 to 2.5% of its closes, against 8% before the fix. In one capture our DATA had gone back to the bad path, and four SHUTDOWNs on the sound one did not move it.

## The quiet path

An association that closes on a path leaves Linux's tracking in the state `CLOSED`, and only a handshake leaves that state. Every packet renews it, for 10 s. Once it has expired, only a heartbeat of the peer's opens the path again.

**Fix.** Over IP and without adoption, every path that works and did not carry the handshake gets a heartbeat at least every 7 s. We cannot tell which associations had such a predecessor, since that may have been another lineage's.
These heartbeats forgive no loss, and a path that passes only heartbeats gets none of them. That one is better forgotten.

**Cost.** At the rated load, 300 heartbeats a second in place of 70. With adoption or shadowing, and over UDP, nothing changes.

**Test.** `NatWithStaleTags.QuietSecondPathIsKeptOpen`.

## The close

A closing peer answers each DATA at once. So a repeated SHUTDOWN that acknowledges nothing more now moves what is in flight to the path of the handshake, without waiting for our timeout. A mistake costs one retransmission.
The first version looked only at the path of the latest DATA. A capture then showed five chunks lost on the bad path, and a sixth on the good one. So any DATA that is overdue by then is sent again too.

The drill had `--middlebox nat`, 24 associations of `carrier` peers over IP that closed 20 or 30 times a second, and a switchover. Up to four runs shared four busy cores.

| build | closes, about | aborted |
| --- | --- | --- |
| before, with adoption | 300 | 0 |
| before, without it | 3,000 | 6 |
| the first version, without it | 14,000 | 6, of which 4 in one run whose gateway was starved |
| the second, without it | 3,700 | 1 |

With adoption, which `hitless init` writes, [DATA keeps the handshake's address](one-source-address.md), and never meets that path.
In the abort that we read last, the peer sent SACKs and no SHUTDOWN for 1.1 s. We take it that it had sent those on the second path, where its own NAT dropped them. Nothing that we send reaches that choice.
