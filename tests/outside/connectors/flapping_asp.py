#!/usr/bin/env python3
"""An ASP of osmo-stp sends ASP Active, ASP Inactive and ASP Active without waiting between them. All are acknowledged,
and its traffic flows. It must still flow after a forced drain behind the proxy.
In the control the ASP waits for each acknowledgement."""

import time

import kit
import m3ua
from kit import hitless

STEPS = [(m3ua.ACTIVE, m3ua.ACTIVE_ACK), (m3ua.INACTIVE, m3ua.INACTIVE_ACK), (m3ua.ACTIVE, m3ua.ACTIVE_ACK)]


def case(site):
    site.pool(2905, 'balance = "together"')
    site.stp(on="q"), site.stp(on="r")
    site.await_backends()
    end = kit.End()
    sender, asp = m3ua.Asp(end, kit.wait, 1, 6001), m3ua.Asp(end, kit.wait, 2, 6002)
    context = m3ua.part(6, asp.context)
    asp.ask(m3ua.INACTIVE, m3ua.INACTIVE_ACK, context)
    for request, answer in STEPS:
        if kit.CONTROL:
            asp.ask(request, answer, context)
        else:
            end.send(asp.link, m3ua.make(request, context), payload_protocol=3)
    kit.wait(lambda: len(asp.got(m3ua.ACTIVE_ACK)) == 3)
    sender.data(2, 0)
    kit.wait(lambda: asp.got(m3ua.DATA))
    site.command("backends", "drain", "192.0.2.11:2905", "--force", check=True)
    time.sleep(2)
    for serial in range(1, 51):
        sender.data(2, serial)
    time.sleep(3)
    arrived = len(asp.got(m3ua.DATA)) - 1
    print(f"afterwards {arrived} of 50 arrived; {len(end.of(hitless.Down))} associations ended")
    return arrived != 50


kit.main(case)
