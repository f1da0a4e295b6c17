# One verdict on health

**Decision.** Each node only measures, and the primary alone judges, from checks that have a result and an age.
The probes of the two machines are compared in pairs of rounds over a sliding window, and one rule moves the role.
The answers became true, but the code did not become smaller.

## The problem

"Protected" meant that no flaw was known. A test that had never been made counted as passed. Each node judged itself, the two combined their flags, and each command added exceptions of its own.
Twelve wrong answers were open, seven of them with a test that was expected to fail.

## What each step gained

| step | by itself |
| --- | --- |
| Checks with ages, and a verdict in the heartbeat | The nodes cannot disagree, even about a check that one does not know. `drain` lost its four rules. The disk, the spool and the route each became one line. |
| One rule for the role | Three rules and two timers became a comparison of what each machine would lack. A pause that doubles without a cap allows one application twenty switchovers a year on each machine, where it had one every two minutes. |
| Each node reports the outcomes of its rounds | The Bloom filter, the paged list and the vouching went. A subject that the mate has not reported is unknown, where it had counted as answered. Shared faults are no longer blamed on one machine. |
| Stateless probes are a subject of their own | Five flags about handshakes and echoes went. |
| One test of loss, over windows of 0.4 s to 200 s | It replaced the trial and the tally. One loss in thirty is reported within two minutes; before, it never was. |
| A late node probes on, and counts only answers | It stays protected while its answers are half a second late. One that reads none is untested, and keeps its role. |

A heartbeat carries the latest 48 outcomes, each for at least 12 ms. That needs no paging, however many peers there are.

## Quick probes and rate limits

A port that loses 36% should be blamed within a second, before a peer's second timeout. But quick probes can exceed a rate limit, and cause the loss that they find.
The limit here is 70 packets a second, of which traffic takes 30, and one packet in 200 is lost anyway.

| design | blamed late, of 200 | behind the limit |
| --- | --- | --- |
| d15bcc54: any gentle loss allows 2 s of quick probes | at most 10 | called faulty 18% of the time |
| Each loss buys 4 quick probes, beside ten a second (bdbc001e) | 32 | not blamed in 2 runs |
| The same, buying 6 or 8 | 15, 12 | not blamed in 2 runs each |
| Buying 4, beside one every 50, 48 or 40 ms | 10, 8, 4 | blamed in 2 runs of 2, 0 of 12, and 6 of 12 |
| Four losses within a second allow quick probes; gentle ones every 40 ms | 41 | never blamed in 12 runs |
| The same, and the standby hears of the primary's retransmissions | 10 | never blamed in 12 runs |
| The same, every 36 ms | 5, and 13 after unrelated changes | never blamed in 12 runs |
| Every 32 ms | not measured | blamed in 4 runs of 12 |
| **Every 36 ms, with a burst after a quiet time.** Bursts of 4 and 6 were measured, and we took 5 | 3 and 6; 0 and 0 | never blamed in 12 runs each |

**A wrong guess** was that a chance loss could not keep bought probes going. Once the bucket is empty, each probe buys four more. So that design passed or failed by luck.
A lower limit than this one, or four chance losses in a second, can still have a sound machine blamed.

## What the simulator found

The class `verdicts` begins a fault of 12 s, and cuts a machine's power if the pair goes on saying "protected". At first 20 seeds of 200 failed, and three of those by the test's own mistake. In the end 1 of 1,200 did.

- Blame on an association's probes outlived a cut that stateless probes had seen end. A stateless answer now clears it, if those had failed too.
- A standby that was held down forgot an address before it could be cleared there. It now asks once more.
- A multihomed peer came back under its other address, and left blame on the first. That was 1% of the seeds.
- Probes that met the end of an association counted as loss, so a port was never cleared amid churn.
- A trial of a held-down standby was too short for the 48 answers that cleared heavy loss. It takes 32 at most.
- An outage that both machines shared passed for light loss of one, because runs of up to eight losses counted as scattered, however long they took. They must now end within 300 ms. A unit test found this one.

The seed that is left (570) stays unprotected for over 5 s after heavy loss with adoption; it was not traced. A disk that had failed is left out of the 5 s.
Two more stalls were seen once each in 300 seeds, and neither is mended. One took 3,012 ms, with a whole signaling network cut; the class no longer times that case.
The other took 3,090 ms, with `wal.always` off and a disk that was slow but passed its trial.

Later runs of thousands of seeds found four more.

| seed | what happened | the rule that was missing |
| --- | --- | --- |
| `cuts` 80000140 | A peer came back at the standby's address while the primary could not send. The primary took the standby's earlier silence for a cut and its own for a firewall, and adopted the only address that worked. | A peer that has been heard at an address cancels the silence from before that. |
| `churn` 92000791 | A machine missed one peer, and was blamed for all, since the other was away. At its trial that other answered, just as the first had no association, and the pair said "protected". | A machine that was cut off stays untested until each peer that answers its mate has answered it. |
| `verdicts` 92002061, and 94000437 with shards | A peer that takes one address dialled the other, and the pair was unprotected while the new way in was tried. | None. That answer is true, and the seeds still fail, because the class allows no untested moment after the first 5 s. |
| `verdicts` 94001315 | A lossy port was mended just after a trial, and was still blamed 5 s later. The only peer's associations lasted 0.1 to 0.3 s, so the 32 answers that clear it came slowly. | Not mended. Loss is probed quickly only on an association. Quicker probes could trip a rate limit, and so keep the blame for ever. |
| `walls` 80003144 | A heartbeat overtook our COOKIE ACK, and drew an ABORT. The primary rightly counted that against the new path alone. Its successor replayed the packet when the path had worked, and ended the association. | A replayed rejection ends no association that is up. If the peer has really forgotten it, the successor's own packets draw another. |

## Peers that take only one address

A NAT or a firewall may admit only the address that the peer has dialled. With adoption a crash is hitless there, but the standby was blamed for ever.

| option | |
| --- | --- |
| A peer is no evidence until one of its associations has been answered on both sides, and then for good | A peer that dials either address in turn was blamed for ever. The primary, cut off just as the first association opened, kept its role: 1 of 512 `cuts` seeds. |
| The same, for 10 s; and a primary that was not handed its role gives way all the same (eb5e920b) | 300 `walls` seeds and 512 `cuts` seeds pass. But a standby whose firewall had blocked SCTP from its start passed for protected, which d15bcc54 reported. |
| **The same, but the machine stays untested** | No role moves back and no address is held down, and nothing false is said. A sound pair behind such a peer says "unprotected". |
| The primary borrows the standby's address, to see whether the peer ignores the address or the machine | It would tell the two apart where the standby is the one in doubt. Not built. |

Each fault in the simulator waits for a protected pair, so only the tests with real processes have such a peer now.

## The size

The aim was much less code, and **we missed it**, however it is counted.

| | d15bcc54 | 75ca4381 |
| --- | --- | --- |
| all lines of the files that measure and judge health | 2,973 | 3,449 |
| without blank lines and comments | 2,333 | 2,723 |
| of those, judging | 1,126 | 1,436 |
| of those, measuring | 1,207 | 1,287 |

Judging turns outcomes into blame or a verdict, or moves a role or an address for that. Measuring finds peers, sends probes, matches their answers and carries the results.
Files that do both were divided by function, and their headers in the same proportion, so the last two rows are estimates. Another 151 lines translate for a mate of d15bcc54, and go with it.
The ages, the repeated checks, the paths' states and the peers that take one address are new.

| | judging | both | measuring |
| --- | --- | --- | --- |
| in both commits | `fitness`, `hold_down`, `audience` | `self_test` | `prober`, `disk_trial`, `confirmations`, `association_needs` |
| then | `loss_tally`, `following` | `route_monitor`, `route_health`, `loss_trial`, `reachability_probe` | `coverage`, `health_list` |
| now | `checks`, `verdict`, `node_verdict`, `peer_table`, `comparison`, `loss_comparison`, `giving_way` | `peer_probes` | `probe_tally`, `samples`, `port_check`, `way_in_check`, `own_route` |

**Our wrong guess** was that one comparison would make the special cases fall away. It did for the comparison, but each of these still holds up a stall or an answer that a test demands:

| what could go | what it would cost |
| --- | --- |
| Ignoring peers, so that they leave a bad port | Without adoption, a peer waited 4.6 s where it waits 1.3 s. |
| Stateless probes of peers that have left | A broken port would pass for sound amid churn. |
| The hold-down | Peers with factory timers waited 15 s where they wait 2 s. |
| The small probes | A primary that is cut off would give way after 0.6 s and not 0.1 s, and carrier peers abort after 0.7 s. The witnesses need them too. |

To find what is superfluous, we switched off 22 special cases, one at a time. Eight failed a unit test, and one a simulated run. For five others we wrote the test that they lacked (`AdoptingPair.*`), and four failed it:

| without | what happens |
| --- | --- |
| taking the standby's loss of the segment as evidence against an unanswered primary | Behind peers that take only its address, a primary that is cut off does not give way in time. |
| passing answers to the mate over the peers' network | A port that loses 40% of what comes in passes for sound. |
| lending the address when the primary is unanswered | A primary that is cut off keeps both addresses and the role. |
| ending a trial at three losses | A lossy standby has its address for 7.9 s of 10, and not for under 1.5. |

Nine are left that no test demands, in a few hundred seeds each at most. Each guards a race or saves a delay that can be read from the code, and together they are about 60 lines. We kept them, since they would not change the count.
