#!/usr/bin/env python3
"""A peer that has failed a trial of adoption must not count as tried because it was away for the next one.

    failed_trial_is_forgotten.py ROOT [--control|--unaided]

A usrsctp peer with RFC 9260's timers and no ASCONF passes the first trial. The standby's firewall then begins to drop
its packets to the primary's address, and `doctor` finds that. The peer closes its association, and is back within
seconds. The pair must not say "protected" unless a power cut then stalls it for under 3 s. In the control it stays.
The operator runs `doctor` again meanwhile. With --unaided the gateway's own next trial does instead.
"""
import sys
import time
from lab import Lab, isolate, say, shell, until


def is_protected():
    return all(lab.status(host).get("protected") for host in "ab")


def verdict():
    return lab.command("a", "status").splitlines()[0]


isolate()
with Lab(sys.argv[1], hosts=2, usrsctp=["rfc"], ip=True, disk="2G") as lab:
    lab.app.set(echo=1), lab.open(2, usrsctp=1), lab.usrsctp.set(rate=20), time.sleep(5)
    if until(is_protected, 20) is None or lab.primary() != "a":
        raise RuntimeError("the pair was not sound")
    shell(
        "ip netns exec b nft 'add table inet wall; add chain inet wall in { type filter hook input priority 0; };"
        " add rule inet wall in ip saddr 192.0.2.11 ip daddr 192.0.2.1 drop'"
    )
    lab.command("b", "doctor"), say("after doctor:", verdict())
    if is_protected():
        raise RuntimeError("the trial did not fail")
    time.sleep(8 if "--unaided" in sys.argv else 1)
    if "--control" not in sys.argv:
        shell(
            "nft 'add table bridge lab; add chain bridge lab loss { type filter hook forward priority 0; };"
            " add rule bridge lab loss ip protocol sctp @th,96,8 1 drop'"
        )
        lab.usrsctp.set(closes=100), until(lambda: lab.usrsctp.stats()["closed"], 10), lab.usrsctp.set(closes=0)
        say("the peer has left")
        if "--unaided" not in sys.argv:
            time.sleep(1), lab.command("b", "doctor")
        until(is_protected, 30), say(verdict()), shell("nft delete table bridge lab")
        if until(lambda: lab.usrsctp.stats()["up"], 20) is None:
            raise RuntimeError("the peer did not return")
        say("the peer is back")
    time.sleep(12), say("12 s later:", verdict())
    if not is_protected():
        sys.exit(0)
    lab.show("before"), lab.power_off("a"), time.sleep(17), lab.show("power cut")
    wait = lab.last[1]["wait"]
    lab.events(3), say(f"the pair said 'protected', and the peer's messages waited up to {wait:.1f} s")
    sys.exit(int(wait > 3))
