# 128,000 handshakes at once

**The problem.** With 128,000 associations, 9 to 15% failed or restarted, some before any traffic. We suspected port
clashes in the drill, and the standby's relay. It was neither.

**How we knew.** On 8 cores nothing restarted: the peers were too slow to make an avalanche. One run on 30 cores, of a busy
host, had 24,648 restarts, and its capture 103,000 ABORTs of ours. The usual story was this:

```
-5.720  peer  COOKIE ECHO          waits in the cookies' queue, for more than the peer's RTO
-4.601  peer  COOKIE ECHO again, and a HEARTBEAT: the timeout has made the path potentially failed (RFC 7829)
-4.564  we    ABORT                the heartbeat took the fast queue, and belongs to no association yet
-4.503  we    COOKIE ACK           the application is told of an association that the peer has given up
```

So it was ours, and a consequence of [giving handshakes their own queues](worst-stall.md). Three faults lay behind it.

1. **The ABORT.** It needs no avalanche: one lost COOKIE ECHO makes such a peer send the same two packets.
2. **605 ABORTs left after the COOKIE ACK,** and ended live associations. The barrier drops a denial that a handshake has
   overtaken, but knew it only by the peer's tag. An out-of-the-blue ABORT bears ours.
3. **125,000 cookies were called stale.** A tombstone bore the time at which its association opened. Once 4,096 had closed, the
   [floor](cookies.md) was later than every cookie in the queue, and their peers began again. It now bears its cookie's stamp.

| for the first | |
| --- | --- |
| Hold ABORTs while the cookies' queue is not empty | Misses the standby's queue, and a cookie that was lost |
| Never abort a lone heartbeat while INITs are being answered | With steady churn, an idle peer would never learn that its association is gone |
| Let the tag prove that we made it | Spends bits of the tag, and a keyed hash for each INIT |
| **Remember the tags offered in the last 10 to 20 s, in two bitmaps** | 512 KB. A false match delays an ABORT by one heartbeat |

Only the last was built.

**Seen and left.** In that run a few associations ended half open, each side with another of our tags, and 48 messages
waited on them. In the one that we traced, a late Stale Cookie error had made the peer drop a good cookie, which was still in our queue and
was accepted. usrsctp keeps its own tag for the next attempt, so RFC 9260, 5.2.4 C has us discard the newer cookie. Such an association
fails, and is reported, when our retransmissions run out. It takes a stale cookie, which the third fault had supplied.
