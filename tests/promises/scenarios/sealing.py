"""Scripts for `overlap.py --sealing`. Each ends a lineage, and strikes while its spool waits, is read or is released.

The application's processes die too, so that only the pair can know what they had committed or released.
"""

from typing import NamedTuple


class Script(NamedTuple):
    steps: str
    fields: tuple[str, ...] = ()  # as for --set


FIELDS = 'application="remote twins"', "receive_buffer=SMALL"
SPARE = ("spare=True",)
EARLIER_VERSION = ('old=("a", "b", "arbiter")',)

BACKLOG = "deafen; burst 1 2000; wait 1"
NEW_PROCESSES = "crash twin-1 twin-2; start twin-1 twin-2"
WIPE = "kill_arbiter empty"
RESTORE = "crash arbiter; restore arbiter; start arbiter"
# b has messages that were committed later, and lacks others that a has SACKed.
ONLY_A_HAS_IT = f"{BACKLOG}; off b; wait 1; listen; wait 1; {BACKLOG}; off a; {NEW_PROCESSES}; listen"
B_WAITS = f"{ONLY_A_HAS_IT}; on b; awaits b a"
BOTH_HAVE_IT = f"{BACKLOG}; off a b"
# b has a spool that was released while it was away.
ONLY_A_KNOWS = f"{BACKLOG}; off b; wait 0.5; off a; on a; until leads a; on b; until protected; wait 1; save arbiter"
ONLY_A_KNOWS += f"; off b; wait 1; listen; wait 4; off a; {NEW_PROCESSES}"

SCRIPTS = {
    "wait": Script(f"{B_WAITS}; on a"),
    "twenty boots": Script(B_WAITS + "; off b; on b; awaits b a" * 20 + "; on a"),
    "released": Script(f"{ONLY_A_KNOWS}; on b; awaits b a; on a"),
    "full disk": Script(f"{B_WAITS}; disk b full; on a; wait 5; off a b; on b; wait 4; on a; wait 4; disk b emptied"),
    "sealed in memory": Script(
        f"off b; wait 1; {BACKLOG}; disk a full; off a; {NEW_PROCESSES}; on a; until leads a; wait 2; off a; on a;"
        " until leads a; disk a emptied; listen; wait 4; on b"
    ),
    "sealed while it is written": Script(
        f"off b; wait 1; deafen; burst 30 8000; wait 6; off a; {NEW_PROCESSES}; mark; on a; logs a cold start;"
        " wait 0.25; off a; on a; until leads a; listen; wait 4; on b",
        ("slow_disk=(8, 50)",),
    ),
    "committed on a filling WAL": Script(
        "deafen; burst 60 8000; wait 6; load 0; off standby; mark; on standby; logs primary in sync; wait 0.001-0.05;"
        f" off primary; listen; slow 3000; wait 0.5-1.5; off standby; {NEW_PROCESSES}; slow 0; on standby; on primary",
        ("slow_disk=(2, 15)", "rate=100"),
    ),
    "wiped while it waits": Script(f"{B_WAITS}; {WIPE}; awaits b a; on a"),
    "wiped etcd": Script(f"{B_WAITS}; {WIPE}; awaits b a; on a", ("etcd=True",)),
    "wiped, and a boot": Script(f"{B_WAITS}; off b; {WIPE}; on b; wait 8; on a"),
    "wiped after the release": Script(f"{ONLY_A_KNOWS}; {WIPE}; on b; wait 8; on a"),
    "restored while it waits": Script(f"save arbiter; {B_WAITS}; {RESTORE}; awaits b a; on a"),
    "restored before the boot": Script(f"save arbiter; {ONLY_A_HAS_IT}; {RESTORE}; on b; awaits b a; on a"),
    "restored after the release": Script(f"{ONLY_A_KNOWS}; {RESTORE}; on b; awaits b a; on a"),
    "given up, and a boot": Script(
        f"{BOTH_HAVE_IT}; on a; awaits a b; hitless a 0 spool give-up b; off a; on a; listen; drained a; on b"
    ),
    "given up, and back alone": Script(
        f"{BOTH_HAVE_IT}; on a; awaits a b; hitless a 0 spool give-up b; listen; drained a; off a; {NEW_PROCESSES};"
        " on b; awaits b a; on a"
    ),
    "replaced by a spare": Script(f"{B_WAITS}; until protected; off b; awaits c a b; on a; drained c; on b", SPARE),
    "upgrade with a spool": Script(
        f"{BACKLOG}; off b; wait 0.5; off a; on b; until leads b; on a; until protected; wait 1; term a; version a new;"
        " start a; until protected; slow 30000; listen; wait 0.5; term b; version b new; start b; slow 0",
        EARLIER_VERSION,
    ),
    "the later copy is of the earlier version": Script(
        f"term b; version b new; start b; until protected; {B_WAITS}; on a; drained b; term a; version a new; start a",
        EARLIER_VERSION,
    ),
}
