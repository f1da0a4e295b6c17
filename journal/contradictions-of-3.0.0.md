# Where the documents of 3.0.0 contradicted each other

An outside review listed 19 places where the manual disagreed with itself or with the requirements. This is what became of each.

| | the contradiction | what was changed |
| --- | --- | --- |
| 1 | The 3 s are unconditional, but the steering page listed longer stalls that "no gateway can shorten". | The pages. Nobody had proved that claim, so those waits are a known issue. |
| 2 | A crash can end the association of a peer that takes one address, which was no known issue. | The pages. Without a way to move the address it is a limit, and the verdict says so beforehand. `hitless init` chooses adoption. |
| 3 | A notice may say "unknown" where the requirement says "unsent". | Nothing. The promises' page says why no endpoint can know more. |
| 4 | Confirmed data could be lost with a disk, under `hitless exec` without a contract, and in the proxy. | The product: a backend's peers now wait while their copies have no room. The wait for one disk is stated as a trade-off, and the other two are limits. |
| 5 | A node with an old disk must catch up, but makes a cold start after 15 s. | The promises' page. It serves only new associations, and the old messages wait for the mate. |
| 6, 7 | Programs "keep working", yet some need an upgrade step. | The changelog's rule names the steps. |
| 8 | No field of `/status` changes its meaning, but `protected` had. | The rule counts from 3.0.0. |
| 9 | Three versions of when one can go back. | All say: until the upgrade is complete. |
| 10 | `WalResumed`, and two meanings of `late`. | The header says that the event never comes. The page on `/status` tells the two apart. |
| 11 | No committed message comes again, but a spool can repeat a dead instance's commit. | The first is about accepted commits, and the second about others. |
| 12 | A starved reader got what was released. | That run was of an earlier commit than the results' own. |
| 13 | Safety rests on no clock, with "one exception". | The exception concerns two primaries, and no message. The page says so. |
| 14, 15 | Three figures for the proxy, and three for the worst stall. | The page on performance has them, with the misses. |
| 16 | A breach in the results was no known issue. | It is one. |
| 17 | SIGTERM could lose a message. | The product. |
| 18 | An overload "keeps the standby", but known issues drop it. | The product, for bursts and backlogs. The page points to what is left. |
| 19 | The addresses go with the process, but not in a container. | The steering page names that case. |
