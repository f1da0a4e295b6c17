# `hitless mailbox` sent messages over the network in clear

**Found by** the outside test of the fleet (fleet-5).

**How it showed.** On the standby, `mailbox list --waiting` showed a listener on the management network 20 of 20 payloads.

**Cause.** Commands were signed, and only the retained files were sealed.

**Fix.** The admin client and server seal every command under `/mailbox/`, and its answer, unless it comes by the Unix socket. So an import is covered too. The retained files use the same function.

**What failed, or was rejected.** To seal every command would stop `drain` and `switchover` half-way through an upgrade.

**Cost.** During an upgrade, `hitless mailbox` works only on the primary, or between equal versions.

**Test.** `AdminTest.CommandThatCarriesMessagesCrossesTheNetworkOnlySealed`.
