# An owner or a worker read on beside its successor

**Found by** the outside test of the record (record-1 and record-2).

**How it showed.** After a reset of its connection, the old owner took 20 to 80 more messages from its library while the twin had them too. With `suspect_after_ms` above 80, so did a worker that woke from a pause. Neither was flagged.

**Cause.** The library must doubt its ownership whenever a gateway may have given it away. It lacked two of the gateway's rules. An owner whose connection has closed is replaced at once. A worker that is not attached is replaced after three pings or 200 ms, which is under ten pings if those are slow.

**Fix.** Both now begin a silence, after which deliveries wait for the primary's confirmation.

**Cost.** When the primary's process dies, the messages in the library wait for the takeover, about 10 ms.

**Tests.** `SilentOwner.GetsNothingOnceItsConnectionIsReset`, `Site.WorkerGetsNothingAfterAPauseThatIsShortOfTenSlowPings`.
