# Breaking the last copies, and the faster data path

A tester who had written none of it ran the real programs under faults, and judged what the clients had sent and got.
**Three flagged repeats and one wrong `Down` were found, all in [a silent owner's wait for the seal](sends-in-doubt.md#a-silent-owner-waits-for-the-seal). The last repeat was [mended later](sends-in-doubt.md#one-instance-at-a-time).** There was also [a new stall](#the-simulator). No run lost, reordered or changed a message in the data path.

## The runs

The machine had twice as much work as cores, so no time here is a measurement. "Between" is a working copy of 263560ce, made just before that commit. The scenarios that deal their faults at random ran for about a minute each.

| build | what, and its seeds | runs | outcome |
| --- | --- | --- | --- |
| 2c3c1983 | `overlap.py` with remote twins and a spare, 72000 to 72020 | 21 | passed |
| 2c3c1983 | scripts for a paused owner or worker and for namesakes, 72100 to 72108 and 72110 to 72114 | 14 | **72103 and 72110 repeated.** In 72104 the rig's twin read no spool. Three more had only the marks of a machine that is given up. |
| 2c3c1983 | `overlap.py`, 72200 to 72229 | 30 | 28 passed. **72208 and 72227 had the wrong `Down`.** |
| 2c3c1983 | `rated` 7201; `closed-windows`, `lossy-peers`, `large-shards`, `no-fence` with shards and `upgrade`, 7203 | 6 | passed, with 108 faults |
| 2c3c1983 | `proxied.py`, 7202 and 7204 | 2 | Both were false alarms. |
| 96ca624d | `overlap.py` with four threads and 1,200 messages/s, 72300 to 72323 | 24 | passed |
| 96ca624d | `rated-shards`, `rated-twins`, `relays-shards`, `upgrade`, `stutter` and `idle`, 7205 | 6 | passed |
| between | scripts that give a machine up, 72120 to 72124 and 72130 to 72132 | 8 | **72132 repeated.** 72121 was a false alarm, and the others had only those marks. |
| between | `overlap.py` with workers, 72400 to 72419, and with relays and `--wipes`, 72450 to 72457 | 28 | 27 passed. 72454 was a false alarm. |
| between | one storm with remote twins at the rated load, 72500 | 1 | passed |
| 562b9ea2 | `speed.py ten=450,cut`, 7206, with eight usrsctp peers among the lean ones, and half of all `carrier` | 1 | Nothing was wrong or ended. The longest wait was 458 ms. |
| 562b9ea2 | `overlap.py --sealing`, 72600 to 72618 | 19 | passed |
| 918555a8 | scripts that give a machine up, 72140, 72141 and 72150 to 72154 | 7 | **72154 repeated.** 72141 and 72153 were false alarms like 72121, and the others had only those marks. |
| 918555a8 | `overlap.py`, 72208, 72227 and 72700 to 72724 | 27 | passed |
| 918555a8 | `rated-shards`, `rated-twins`, `workers-shards`, `etcd` and `upgrade`, 7207 | 5 | passed, with 115 faults |

The marks of a machine that is given up are a `damaged` spool and a `late` one, as `failures.md` says. `overlap.py` fails such a run, so we read its other findings.

## The finds

Each script begins so. The owner has some 1,500 messages in its library, and the copy that is sealed has only the first 500.

```sh
tests/promises/overlap.py . OUT --set 'application="remote twins"' --script 'crash twin-2; deafen; burst 0.2 2000; wait 1;
  off standby; wait 1; burst 0.2 2000; wait 1; stop twin-1; off primary; on standby; until leads standby; listen;
  start twin-2; awaits standby primary; ...; on primary'
```

| then | what happened | the cause | mended in |
| --- | --- | --- | --- |
| `hitless standby 0 spool give-up primary; wait 4; cont twin-1; wait 5` | The twin released 538 from the spool, and the owner got them again. | Messages were left to the spool all or none. The unit test had the owner read first. | 263560ce |
| `cont twin-1; wait 2; deafen; hitless standby 0 spool give-up primary; wait 2; stop twin-1; listen; wait 3; cont twin-1; wait 3` | The same, with 543, from the library's own spool. | No later silence put that spool in doubt. | 4359aebe |
| as the last, with `off standby; cont twin-1; wait 2; on standby; wait 5` in place of its `cont twin-1; wait 3` | The same, with 537. | It believed the third lineage before that had read what the second had released. | [later](sends-in-doubt.md#one-instance-at-a-time) |
| random storms with workers | A `Down` said that no sends were missing. They then waited for the seal, and died with their process. | A gateway's `Down` stands ahead of the library's notices, and only later ones were flagged. | 263560ce |

The repeats came from reading the diff, and no random storm gives a machine up. We guessed wrongly that two living readers would race: the twin waits for an owner that it hears.

**What is left.** A `Down` that the application has already taken cannot warn. Sends on that association that were never accepted still wait for the seal. `types.h` says so, and `check.cc` still reports it.

## The simulator

`sweep_seeds.py` ran all classes, and half of the seeds with `--shards`. The seeds that failed are all below.

| build | seeds | failures |
| --- | --- | --- |
| 2c3c1983, from 3100000000 | 7,232 | One `proxy` seed, 3100006318, met a late refusal, which is now in the known issues. One `put-back` seed was told of a spool before `Resumed`, which 263560ce mends. |
| between, from 3300000000 | 6,598 | |
| 562b9ea2, from 3400000000 | 10,786 | Two stalls, and nine false alarms of our own rule. |

Each sweep also failed in `slow-cores` and `chokes`, by stalls and timeouts like those of their known bugs, and once by a dropped standby in `slow-cores`: 41 seeds in all. We traced only one. Ten classes ran 120 more seeds each on 562b9ea2, and passed. We discard 960 seeds that passed on a build with a stale object.

**The stall.** `single` 3400008919 and `churn` 3400001783, both with `--shards`, cut the primary off from some peers. Those wait 3.6 to 3.8 s. They wait about 0.1 s on 2c3c1983, and 0.16 s without forks.
We suspect d13dba24, and did not bisect. A heavy load's packets leave from the primary until `Egress::MissesPeers`, but the verdict only says that it has not lately shown that it reaches them.
To ask `ReachesAllPeers` there may mend it. It may also send a peak's packets over the link after each rejoin, so it needs a measurement. [The cause was another](sending-as-the-mate.md), and is mended.

**Our own mistake.** We landed the stricter ledger after 1,200 seeds, and took it back eight minutes later. It read the warning only from a committed `Down`, and the library's own needs no commit. The rule now sees every `Down`, those nine seeds pass, and so do all 87 of the simulator's tests.

## The two limits

| the limit in `failures.md` | does its proof hold? |
| --- | --- |
| A spool can repeat what a machine that was given up, or an instance that is dead or silent, had committed. | Yes. It never covered what the living pair knows to be released, which is why the finds above were bugs. |
| Two twins can both keep the batch that a paused owner had in hand. | **Only if every witness is lost,** which is how [the proof](limits.md#two-twins-both-keep-one-message) has it. The manual also claims it where the old primary is merely away. The arbiter could then have been told, and that was [rejected for its cost](sends-in-doubt.md#a-silent-owner-waits-for-the-seal). It is a fair trade, since the owner gets `kStateLost`, but not one that no design can avoid. |

## False alarms

| run | finding | cause |
| --- | --- | --- |
| 72104 | 973 messages were never seen. | `app.cc` read spools only as the owner. It is mended. |
| proxy 7202 | No peer has moved. | In three rounds each backend came back at once, and got its own peers again. The rig counts only moves to another. |
| proxy 7204 | A message was never sent. | The backend was killed between the send and its log. It is mended, and the record passes that check. |
| 72121 | `in_reordered` | `check.cc` sorts by tenure, and the earlier owner read the later messages. By the clock they came in order. |
| 72454 | 47 sends were lost silently. | A worker committed their notices to a primary that could hear and not answer, and was killed. Its successor began with the very next one. `check.cc` has no witness for such a commit. |

The last two rules are unchanged, so storms can fail by them.

## What we read, and found nothing in

- **The successor's whole window.** TSNs and fragments are fixed in the log before any packet leaves, so it can only repeat a chunk. The wire's check found no other bytes under a TSN.
- **The streams.** libssl has the records again. Each read takes a whole one, and nothing reads ahead. A recycled block is reused only when its last reference has gone.
- **Spares' names.** The script that showed the repeat passes. A spare whose address has changed no longer answers for its former name once it is idle, so a spool waits for the operator.
