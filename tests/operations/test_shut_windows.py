"""Behind a shut window, with nothing in flight, usrsctp may hold an answer back, but only until the next probe."""

import time
from contextlib import closing

from far_peer import FarPeer
from networks import chain, has_proved_both_machines, start_site
from rig import await_protection, eventually

STOPS_STATELESS_PROBES = chain("forward", 0, "sctp sport 9 drop; sctp dport 9 drop")


def test_pair_stays_protected_while_a_peers_only_window_is_shut_and_idle(make_site):
    site = start_site(make_site, STOPS_STATELESS_PROBES, settings="[group.default]\nreceive_window = 20500")
    site.start_arbiter()
    for gateway in site.a, site.b:
        gateway.start()
    await_protection(site.a, site.b)

    # No application reads its 20 messages.
    with closing(FarPeer(site, site.router, "usrsctp", seconds=1, size=1000)):
        eventually(lambda: any(each["unread_bytes"] >= 20_000 for each in site.a.ask("associations")))
        ends_at = time.monotonic() + 4
        while time.monotonic() < ends_at:
            assert "peers" not in str(site.a.status()["all_flaws"])
            time.sleep(0.1)
        eventually(lambda: has_proved_both_machines(site))
