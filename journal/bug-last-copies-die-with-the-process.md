# What a library held back for the seal died with its process

**Found by** the storms of the outside check (K7).

**How it showed.** While a spool waited for a machine, a library kept its unconfirmed sends, and perhaps the last copies of SACKed messages. If the process ended meanwhile, they were in no list.

**Cause.** [The wait for the seal](sends-in-doubt.md) kept them only in `client::LastCopies`.

**Fix.** `client::ParkedCopies` parks each among the set-aside messages of the present lineage, and withdraws it when the application has it or it is left to a spool. If the instance goes first, the operator finds it with `hitless mailbox`. The names begin with `held-`, so that a withdrawal cannot take what `hitless exec` has set aside under the message's own name. It needs no new frame or fact, and so works with gateways of 3.0.0.

**What failed, or was rejected.** To hand them in as a partial copy of the ended lineage would let the seal merge them with no operator. That needs a second kind of copy in the sealer, whose sends have no place in any log, and was not built.

**Cost.** The operator, not the successor, gets them. They may repeat what the spool gives.

**What the fix broke.** The outside test of the libraries found that each change copied and named all parked items, so 200,000 notices took 53 s to receive in place of 1 s (engine-3). They are now parked and withdrawn in few passes, which takes 1.8 s. A long pass also counted as a silence, so `LastCopies` heeds only long ones. In the simulator (`rejoin`, seed 146) one parked item of 115 KB filled a `receive_memory` of 34 KB, and every handshake was refused. Parked items now take at most an eighth of it.

The room has [since been made enough](bug-parked-copies-lack-room.md), and [the spool of `NAME/aside` goes by itself](bug-parked-copies-stay-in-a-spool.md).

**Test.** `HeldForTheSeal.*`. The simulator leaves the spools of set-aside messages to its operator, and counts no parked item as a copy.
