# A burst cost a standby that was short of cores, though it carried five times the rated load

**Found by** the scenario `holding` of the outside check (K52). The peers send 400 MB at once over a link of 1 Gbit/s, and the primary dropped its standby before four of six faults.

**How it shows.** Only when the gateways are short of cores. With eight cores for the site, 18691029 kept the standby through all six bursts. With four, of which both gateways share two, it dropped it once in each of two runs. The second had the printing below.

**Cause.** We printed the five reasons of `pair::Lateness` at the drop. It was the last: the standby said that other programs starve it, and messages had waited for the log for 2 s.
But its oldest batch was 29 ms old, with a backlog of 3.3 MB, so it took about 110 MB/s. That is all that the link carries. The messages waited because of the burst, and would have waited as long for a sound standby.

It is no regression: that rule came with e8c9d4d9, which 8d79fdb8 has. We did not run that release beside it.

**Fix.** A starved standby is blamed for the wait only if it takes too little. `flow::LinkGauge` compares what it has taken since the wait began with what the log carried in the seconds before, and with the rated load. If it takes a quarter more than both, the rest is a surplus, and load costs latency before it costs protection.

| option | |
| --- | --- |
| Keep a starved standby that takes the rated load. | At the peak, one that takes half of the load would stay for good, and the waits would grow without bound. |
| Keep it while the link carries all that it can. | The transport cannot tell that from a receiver that reads late: both leave a waiting line. |
| **Keep it while it takes more than before, and more than the rated load.** | Chosen. |

With four cores, two runs of six bursts each then kept the standby. One of them still failed, on a machine with a load average of 60: messages waited for up to 8.6 s, and peers aborted five associations. So had the runs before the fix, with 4.2 and 6.7 s.

**Cost.** If a load above the rated one begins after the standby has been starved, and is more than it takes, messages wait for as long as both last. Before, the standby was dropped after 2 s.

**What stays.** `slowed-link` kept its standby in both of our runs, on eight cores and on four. Its one drop was on a machine with a load average of 100 or more. A link of 70 Mbit/s carries less than the rated load, so a standby behind it that is also starved is still dropped. Those are two faults, and the primary cannot tell which of them makes the messages wait. `StandbyBehindASlowLink.KnownBug*` shows it.
The standby could say whether the log waits for its cores, and be blamed only then. That was not built: a mistake would keep a standby that makes messages wait without end, and we had no rig with a starved standby to try it on.

**Tests.** `UsualLoad.*`, and `Pair.StarvedStandbyIsKeptThroughABurstIfItCarriesTheUsualLoad`.
