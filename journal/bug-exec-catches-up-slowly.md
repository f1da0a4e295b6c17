# A program under `hitless exec` is slow to catch up

Review: new, found by the first `exec` scenarios. Status: open.

**How it shows.** After a restart, messages wait on an association that asks for 300 answers a second (`exec-hot`): for up to 17 s, and for 98 s on a crowded host. With an even load, a second restart
a second after the first makes them wait for up to 7.5 s (`exec-hurried`). Nothing is lost or repeated.

**Cause.** Each `send` waits for the pair, and that takes the longer the more threads wait. On five cores of a busy host, 400 threads together answered 5,000 to 15,000 messages a second, where 6,000 came.
So a backlog shrinks slowly, and that of one busy thread can grow. In `exec-hurried` the answers to a peer that had just been deaf took 3.4 s more, which was not traced.

**What was tried.** A restart [no longer idles for a second](bug-exec-restart-waits-in-vain.md), which was not enough. With `--write-behind`, a minute of `exec-hot` with the same seed passed, and no message waited for more than 1.4 s.
That cannot be the default: a `send` that returns before the pair has the message loses it with the program's machine, and the peer then sees a hole or, if the successor were told, an ABORT.
So a thread sends at most one message in a commit's round trip, and a load near that is never caught up with. What is left to try is a quicker round trip, which only moves that limit.

A restart's own waits can also add up to more than 3 s: 1.5 s for a stuck peer, `--stop-within` for a program that does not end, and up to 1 s for its successor's replays. A twin does not wait for the second of these.
With a stuck peer, and a small program that ignored SIGTERM, a healthy peer waited for 2.5 s.

**Tests.** `exec-hot` with seed 4 and `exec-hurried` with seed 2, in `tests/drill/test_known_bugs.py`. `exec` has an even load and lets the program catch up after a restart. It still counts every wait.

Attacked: the stall follows the host, and not the version. A minute of seed 4 passed with 36d93bf9 and with 01fba43b, one after the other on the same cores, and each stalled for 1.4 s.
In five minutes 36d93bf9 stalled for 54 s on a busy host. 01fba43b stalled for 1.9 s on a quieter one, and three times had not caught up in 10 s.

A tester's two single-threaded echo servers, which waited for 14.9 s and 3.5 s among restarts and faults, are this bug. They answered about 500 messages a second, and some 800 always waited.
The first reads one socket until it is empty, which starves the others: with no fault or restart at all it waited for 7.3 s, and for 3.2 s when it took one message from each in turn.
With the faults the two waited for 15.6 s and 3.2 s again, and for 0.6 s each with `--write-behind`.
