# The port of a machine with spares kept its first `monitors`

Found by a fresh reading. Status: mended.

**How it showed.** `reload` reported new `monitors`, but port 7415 went on answering a host that had been removed, and refusing one that had been added.

**Cause.** That port outlives the machine's gateways, and nothing told it of a reload. It keeps its first key too, which does no harm, since it takes no command.

**Fix.** The gateway hands each reloaded configuration to `Lookout`, which takes its readers from that of the machine's first pair. An idle spare has no reload, and must be restarted.

**Test.** `test_reload_of_monitors_counts_at_the_machines_own_port_too`.

**Cost.** None.

Attacked: on real machines with two pairs, the port followed each SIGHUP and each reload on a serving spare, as the gateway's own port did. A faulty list changed neither.
