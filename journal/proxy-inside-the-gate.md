# The proxy inside the gate

**Decision.** The gateway gives its own proxy deliveries and answers before their commit. A proxied message then waits for one commit in place of two.

## The problem

At the rated load the proxy's p99 was 15 to 22 ms, against a target of 10. [A message made two trips](proxy.md#where-the-10-ms-go) through the loop, the link and a disk: one before the proxy saw it, and one before it left.
The first trip protects nothing. The proxy is a thread of the gateway, and all that it does comes back as requests to the same log. Whatever those cause waits in the gate for every earlier fact.

## What had to hold

| what could reveal an uncommitted fact | what stops it |
| --- | --- |
| The proxy resumes at a successor, and names deliveries that this never had. The successor would believe the voucher, and end the lineage. | The proxy is *stranded* once its gateway's term ends or the mate serves. It then forgets all, before it writes another byte. It did so at a change of role before, but only when the loop told it. |
| It asks a successor to list a message, on the strength of a commit that the successor lacks. The message would be both listed and forwarded. | The same. That is why the check comes before the flush, and is no deposition within it. |
| An operator's command is called done when its commit is accepted. | It now waits for `Verified`, which still passes the gate. |
| `hitless backends` and the log's lines | Nothing. They can be a commit ahead, as `status` can. |

## The options

| option | |
| --- | --- |
| Only deliveries skip the gate. | They would overtake `Attached`, `Accepted` and `Confirmed`, in orders that the library has never met. Not built. |
| **Every answer of the attachment skips it, but `Verified`.** | Chosen. The library sees the order that it knows. |
| The host tells the proxy by its process id. | The simulator would not run that. The proxy says so in `Hello`, and only a pool's name is heeded. |

## What it gained

`tools/speed.py proxy=60`, with 360106b8 and 6ee82846 in turn. Cells are the median and the p99, in ms. Runs from which the host stole a twentieth of the cores or more are in brackets.

| | before | after |
| --- | --- | --- |
| Xeon, beside builds | 8.2, 16.1; 8.3, 16.1 | 6.0, 9.1; 6.3, 9.9 |
| EPYC | 11.0, 22.4; (60, 1,426); (44, 1,351) | 7.8, 13.0; (14, 824); 10.7, 18.0 with 4% stolen |
| EPYC, the longest wait at a power cut | 241; (1,591); (159) | 185; (282); 237 |

On the Xeon a message cost 33 and 34 µs before, and 32 and 35 after. On the EPYC it was 36 against 40 and 41, which may be more than noise.

## The tests

`InsideTheGate.*` has each of the first three rows, and four of its tests failed with the two guards taken out. 1,500 fresh seeds of the simulator's class `proxy` pass.
But 60 seeds of that class do not notice that the proxy follows a successor. We take it that their load is too light for the proxy to be ahead at a pause.
