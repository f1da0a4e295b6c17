# What the seal, the receipts and the new checks cost

They cost about 2% of processor time at the rated load, and nothing that three runs can show at five times that. No speed work is in these figures.
They are the starting point for it: the pair carries 300,000 messages/s through a power cut within 500 ms over UDP, and does not over IP.

The two commits took turns on an idle virtual machine of 32 cores (AMD EPYC), with fresh seeds and the default settings. No message was wrong, and no run is left out.

    tools/speed.py --seed N rated ten=300,cut ten=300,cut,ip

| | 2.0.1 (8d79fdb8) | f2b4bbe5 |
| --- | --- | --- |
| `rated`: p99, ms | 3.82, 4.02, 4.51 | 4.19, 4.19, 4.59 |
| `rated`: CPU a message, µs | 31.2, 30.9, 30.7 | 31.6, 31.3, 32.0 |
| `ten=300,cut`: worst stall, ms | 368, 306, 302 | 343, 235, 311 |
| `ten=300,cut`: CPU a message, µs | 10.5, 10.6, 10.4 | 10.5, 10.5, 10.5 |
| `ten=300,cut,ip`: worst stall, ms | 1,499, 1,195, 1,746 | 1,344, 2,676, 1,009 |

The changes were measured together, so the 2% is not traced to one. The primary's loop is 80 to 91% busy in every `ten` run of both.
`hitless exec` was not timed on an idle machine. On a loaded one, one of three short comparisons had a p99 of 329 ms against 5 to 27 ms for 2.0.1, and that is not traced.
