#!/usr/bin/env python3
"""Two osmo-stp with Debian's configuration stand behind the proxy, with `together`. Eight ASPs have registered. The
STP's machine dies, and a ninth ASP dials meanwhile. No ASP may lose its association, or its traffic.
In the control the ninth dials after the move."""

import time

import kit
import m3ua
from kit import hitless


def case(site):
    site.pool(2905, 'balance = "together"')
    for node in "qr":
        site.stp(on=node).owns()
    site.await_backends()
    end = kit.End()
    asps = [m3ua.Asp(end, kit.wait, code, 6000 + code) for code in range(1, 9)]
    site.kill("q")
    time.sleep(8 if kit.CONTROL else 1)
    ninth = m3ua.Asp(end, kit.wait, 9, 6009)
    time.sleep(4)
    for asp in asps:
        ninth.data(asp.code, 1)
    time.sleep(1)
    ended = [each.code for each in asps if end.of(hitless.Down, each.link)]
    deaf = [each.code for each in asps if not each.got(m3ua.DATA)]
    print(f"contexts {[each.context for each in asps]}, the ninth's {ninth.context}; ended {ended}; no DATA {deaf}")
    print(*(each for node in "ab" for each in open(f"{node}.log") if "shuts down" in each), sep="", end="")
    return ended or deaf


kit.main(case)
