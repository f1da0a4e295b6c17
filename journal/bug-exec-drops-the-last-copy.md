# When the pair lost its state, `hitless exec` threw away messages of which it had the last copy

Review: new. Found by a tester. Status: mended.

**How it showed.** A program was 3,000 messages behind when the standby died, and then the primary with its disk. It read the 278 that its socket held, and then `ECONNRESET`.
The sidecar had all the others, and no machine had a spool. Nothing counted them.

**Cause.** At the next `Resumed` the sidecar dropped the backlog as it does for a twin, whose successor gets it from the gateway.

**Fix.** The associations of a lost lineage stay, like any that have ended, until the program has read their messages. That includes those which it has yet to accept or take up. The gateway is told nothing more about them.

A planned restart still threw the rest away. Now the stop is put off until the program has read them and has had `--finish-within` for the last, or for half of `--claim-within`. Meanwhile all goes on as if the signal had not come. So it is when `--cold-standby` stops a program.
A tester found that this lost a living association's messages if the program had the signal too, and closed its socket. A close now leaves them to the successor, as in a handover.

**What is left.** No successor can be given those messages. They count as `unread_discarded` if the program dies, is replaced by a twin or does not read them in that time, or if the handover had begun before the loss was known.
That time runs by the clock: a stall of 5.5 s cost a tester 350 of 600 messages.
A wait without a limit would let a hung program keep the living associations too. The application's checkpoint holds 64 KiB, and only an owner can write it. So they would have to be stored outside the gateway, with their associations, which was not built.

**Tests.** `tests/exec_pair/test_last_copy.py`, and the mutants `exec-drops-the-last-copy`, `exec-stops-on-the-last-copy` and `exec-discards-while-a-stop-is-put-off`. `test_a_successor_gets_the_backlog*` is expected to fail.

**Cost.** A spool may have more messages that the program has read too. So may a twin that had taken over unheard of. A stop after a loss of state can take 5 s longer, which a supervisor must allow.

Attacked: three stalled readers, of both styles, each with 1,500 messages unread when the state was lost, and a peer that came back from the same port. Each read all once and in order.
The wait was attacked in both styles with a twin, while that peer went on sending: a second `SIGTERM`, a reader that never reads, a crash, a killed sidecar, and a twin that owns the next lineage. The living association lost only a killed program's last read.
A close during the wait was attacked with none, some or all of 20 living messages read. The successor got just the rest.

**How it ended.** The backlog is [set aside](exec-set-aside.md) when the loss becomes known, and removed as the program finishes it. `test_a_successor_can_be_fed_the_backlog*` has a crash of the program and a killed sidecar.
