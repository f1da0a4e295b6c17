# Breaking 3.0.0 before its release

A model that had written none of the product ran [the outside rig](../tests/promises/README.md) while the last changes landed, and then on the last commit.
**It found two delays, of which one dropped calls. Both are mended. No run lost a confirmed message of which a copy was left.** The last runs found three smaller bugs, which are among the known issues. One, on an earlier commit, gave a starved reader a message that another had released, which we take for a known limit. [Every run is listed](runs-of-69486e1d.md).

## The finds

**A busy primary waited 3.2 s for an answer that it had stopped reading.** We set out to break [the answers that outlast a switchover](site-loss-of-300-pairs.md#the-second-run-on-26448efd), with the new scenario `going-dark`, and found nothing in those.
But once, a successor took 1.3 s to drop its dead standby, and 133 associations ended. We first blamed the arbiter's disk, wrongly: its log had no write in that time. Seventeen more faults on idle cores showed nothing.
On crowded cores, and with a build that printed the witnesses' state, it came in 6 faults of 28. The log to the dead standby had filled, so the primary read no requests, and never saw the application's answer. It then waited out the handicap of eight times `suspect_after_ms`.

| from the switchover to the drop, on crowded cores | 0.3 to 0.7 s | 1.8 to 3.6 s |
| --- | --- | --- |
| before | 22 | 6 |
| with 49ff8a3d | 28 | 0 |

**A frozen etcd that then died was missed for 18 s.** The gateways had learnt to wait 30 s for it, and their reads had been acknowledged, so `TCP_USER_TIMEOUT` had nothing to time. That came from reading the diff, and `frozen-etcd` plays it. With the keepalive of 90036df5 it is 1.0 s.
We only read one side effect. With that timeout of 2 s, one lost keepalive should close an idle connection, so a takeover on a lossy network may first have to open another.

## The last copies

We read [the rule of one instance at a time](sends-in-doubt.md#one-instance-at-a-time), and drew 100 random scripts against it. Each leaves the only copies of some 700 messages in the libraries of twins, workers or relays.
It then gives the old primary up, empties its disk or brings it back, amid 8 to 14 pauses, hangs, slow readings, crashes and further lineages.

None lost a message, or gave one again that had been released. Most fail `overlap.py` all the same, by the marks of a machine that is given up, and by two false alarms:

- `check.cc` sorts by tenure, and so calls it disorder when the earlier owner reads the later messages. By the clock they came in order.
- In 82003 and 82037 a twin's reading broke off before its release, and the holder then gave those messages, flagged. The guide allows that.

**The rig had a blind spot there.** Its application never waited for a release of part of a spool, so none was confirmed, and no judge could have seen a repeat after one. The first 40 scripts ran so.

## What a core bears

| | processor time | fails falsely |
| --- | --- | --- |
| a run of `overlap.py` | 30 s, over about 65 s | not at two runs for each core |
| a scenario at 8,000 messages/s | 1.2 cores | often, if three share four cores |
| those of `hitless exec`, and those with a large backlog | | unless they have four cores to themselves |

On crowded cores a sync of the rig's disks takes up to 0.4 s, so the pair rightly says that it is unprotected, and messages wait for seconds. `exec-twins` waited 22 s beside three other sites, and 0.6 s alone.
