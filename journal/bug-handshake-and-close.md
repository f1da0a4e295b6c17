# Five wrong answers in the handshake and the close

Review: B72. Status: partly mended.

| how it showed | cause | fix |
| --- | --- | --- |
| A successor aborted a heartbeat that had overtaken its COOKIE ECHO. | The tags lately offered died with the primary. | For 10 s a successor aborts no lone heartbeat, unless it has a tombstone. |
| A successor dialled a peer that was connected, and had deleted the dialled address. | The dialer looked only at present addresses. | The table also finds an association by the address that it began with. |
| With short timers, our close aborted a peer that was probing our window. | Each SHUTDOWN counted as unanswered, though no answer was due. | Heartbeats go on while our window is closed, and their answers clear the count. |
| A repeated COOKIE ECHO of an association that we had aborted got no answer. | A used cookie was only dropped. | It gets an ABORT, after the barrier. |
| Of two ASCONFs in a repeated packet, only the second was answered. | Only the last answer was kept. | The primary keeps the last 128 such answers. |

**Tests.** `HandshakeGaps.*` and `ClosingWithASlowReader.*`. None of these was tried against a real stack.

**Cost.** For 10 s after a change of primary, a stranger's lone heartbeat gets no ABORT.

**Still open.**
- The earlier answers to bundled ASCONFs are not facts, so a successor repeats only the last: `HandshakeGaps.KnownBugTwoAsconfsInOnePacketAreBothAnsweredAgainByASuccessor`.
- The first association of a dial is aborted and dialled again only after a cold start ([why](twins-after-a-loss.md#dialling-a-peer-that-remembers)). It is not after a pair's very first start, nor by a successor that takes over before those dials are up.
  The first would show every new installation's peers an ABORT, and the second needs a new fact. `Stalls.KnownBugFirstStartRenewsItsFirstDial` and `HandshakeGaps.KnownBugSuccessorOfAColdStartStillRenewsItsFirstDial` show them.
