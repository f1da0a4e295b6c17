# Reaching the arbiter

**Decision.** A node keeps warm connections to every member of etcd, and sends a swap to the next member without waiting for the first to
fail. It uses etcd's JSON gateway, and not gRPC. Every arbiter has an identity that changes when it is wiped or restored, so that a node
never trusts an old record.

How many members are asked, and when, was changed by [losing-a-site](losing-a-site.md) and [etcd-on-two-cores](etcd-on-two-cores.md).

**Problem.** One swap lies on the path of every takeover, and the failure that caused the takeover may have taken an
etcd member with it. A dead machine does not refuse a connection; it says nothing.

Figures are from `tests/arbiter/measurements.cc`, on loopback on a busy machine. etcd is 3.4.23, three members, with TLS
and client certificates.

| one swap, median (worst) | embedded | etcd |
| --- | --- | --- |
| warm | 0.57 (1.0) ms | 2.7 (5.7) ms |
| from a new client | 0.42 (0.7) ms | 10.4 (19.4) ms |
| 150 pairs at once | 5.8 (6.4) ms | 12.4 (22.2) ms |
| the member that is asked first has frozen | | 15.4 ms, and 3.1 ms the next time |

## etcd

- **Ask the next member without waiting for the first to fail.** A swap names a revision, so it can be sent to all of
  them and lands at most once. The next member is asked after 10 ms ([later](etcd-on-two-cores.md): at least). Failing over on a timeout would put that timeout,
  which must be long enough for a slow disk, into the stall.
- **Two warm connections to each member**, over HTTP/1.1, so that a stuck read holds one and the swap takes the other.
  The table's first two rows are what that saves, before any bcrypt for a password.
- **A mistake:** we capped curl's connection cache at 32, taking it for a limit on idle connections. Busy ones count too,
  so with a member frozen and reads piling up on it, curl closed each healthy connection as soon as it fell idle, and a swap
  found none. The test with a frozen member passed at first, and showed this only on a later run. The cap is now above what can be under way.
- **The JSON gateway, not gRPC**, to spare the build protobuf and gRPC. The price: once etcd's users are on, the gateway
  does not take a client certificate's name for a user, so a pair logs in with a password.
- **What this does not cure** is the loss of the leader. In two of the three freezes a lone swap was never answered, and
  landed only when it was asked again after the client's 2 s limit; we take it that the frozen member was the leader in those
  two. The node therefore asks again every 250 ms without waiting, and a takeover that coincides with the leader's death
  takes an election longer. A fleet that does so can swamp a small etcd: [soak-and-fleet](soak-and-fleet.md#over-three-sites)
  has what that changed, and [losing-a-site](losing-a-site.md) how the election was made short.

**Identity.** A node must be able to tell when the arbiter has been wiped or restored, so every store needs an identity that
changes then. The plan was etcd's cluster id. But that id is a hash of the members' addresses and the cluster's token, so a
cluster that is wiped and started as before keeps it, and its revisions begin again: an old swap could fit. A random value
stored beside the record has the opposite fault, as a restored snapshot keeps it. So the identity is the two together,
combined by exclusive or. That also makes the check atomic: the swap compares the stored value with (expected identity xor
the cluster id of this connection), in the same transaction. To be sure of that id, a swap never opens a connection. If there
is none, a read goes first. Tests wipe and restore both kinds of arbiter, and in the restored case the revision is the same,
so only the identity keeps the swap out.

**That guard had a hole.** "Never opens a connection" is weaker than "uses one that leads to the cluster that answered". A background read could open a
connection to the restored cluster, and a swap that was already made with the old cluster id was then sent on it, and landed. The test of a restored etcd
failed so now and then. A swap now refuses any connection that was opened after the known cluster last answered, and reads again. We did not remember an id for each
connection, because libcurl chooses the connection after the request has been made. `ConnectionThatOpenedAfterTheGivenTimeIsRefusedUnused` holds the race still.

## The embedded arbiter

It speaks signed UDP. Every request can be repeated, so TCP would add only ways to be cold or stuck. It stores in SQLite,
and all requests that arrive during one sync share the next, which is why 150 swaps take ten times one and not 150
times. A file for each pair was considered and dropped: it cannot share a sync, and we would have had to write our own
recovery from torn writes.

Its limit: a folder that is restored from a copy brings the old identity with it, unless the operator says
`--new-identity`.
