#!/usr/bin/env python3
"""usage: lost_claim_blocks_spare.py CHECKOUT [--control]

Two spares race for a side of p1. Later p1 is retired, with its etcd user, and the loser is restarted, as by an upgrade.
Then a machine of p2 dies. In the control the idle spare has not taken part in the race."""
import signal
import time

from fleet_kit import CONTROL, Fleet, HarnessFailure, main, need, read, say, wait


def script():
    f = Fleet(pairs=2, spares=2, members=1).up()
    f.power_cut("1a")
    time.sleep(3)
    f.send(signal.SIGSTOP, *f.spares)  # so that their reads coincide, as they do by chance
    need("an offer", lambda: '"vacant' in f.etcd.record("p1"))
    f.send(signal.SIGCONT, *f.spares[: 1 if CONTROL else 2])
    winner = need("a spare", lambda: f.role("p1", "standby"))
    (loser,) = set(f.spares) - {winner}
    f.send(signal.SIGCONT, loser)
    time.sleep(5)
    note = read(f"disk-{loser}/state/spare/serving.txt")
    say(f"{winner} has won; the note of {loser} says {note!r}")
    if not CONTROL and not note:  # Only a claim makes a spare write one.
        raise HarnessFailure("there was no race")

    f.term(winner), f.term("1b")
    f.etcd.ctl("user delete hitless-p1")
    f.term(loser), f.start(loser)
    need("an idle spare", lambda: f.is_idle(loser))
    f.power_cut("2a")
    stepped_in = wait(lambda: f.protected("p2"), 60)
    say(f.picture())
    print(f.get("/metrics", f"run-{loser}/spare/admin.sock").splitlines()[2])
    f.fleet("status --pairs p2")
    return not stepped_in


main(script)
