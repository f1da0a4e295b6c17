#!/usr/bin/python3
"""notices_repeat_after_many_boots.py CHECKOUT [--control]: while a spool waits for machine a, b boots 20 times.

Failure notices whose commit was accepted then come again. The control has 10 boots."""
from kit import show

BACKLOG = "deafen; burst 1 2000; wait 1"
BOOTS = "; off b; on b; awaits b a" * (10 if show.CONTROL else 20)

show.look_for(
    "out_notice_repeat",
    f"{BACKLOG}; off b; wait 1; listen; wait 1; {BACKLOG}; off a; crash twin-1 twin-2; start twin-1 twin-2; listen;"
    f" on b; awaits b a{BOOTS}; on a",
    'application="remote twins"',
    "receive_buffer=SMALL",
    "associations=12",
    "rate=400",
    "patience=15",
)
