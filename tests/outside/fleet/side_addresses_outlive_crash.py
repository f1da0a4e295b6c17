#!/usr/bin/env python3
"""usage: side_addresses_outlive_crash.py CHECKOUT [--control]

The application runs on machine a, whose gateway crashes and stays down. A spare takes that side, and then b loses
power. The control stops the gateway with SIGTERM."""
import sys
import time

from fleet_kit import CONTROL, HERE, ROOT, Fleet, Load, main, need, say, sh, wait


def script():
    f = Fleet(members=1).up(load=False)
    f.spawn(
        "app-p1",
        [
            "nsenter",
            "--net=/run/netns/1a",
            sys.executable,
            "-B",
            f"{HERE}/app.py",
            ROOT,
            "p1",
            "p1/application/echo.key",
            "203.0.113.11",
            "203.0.113.12",
        ],
    )
    load = f.loads["p1"] = Load("p1")
    time.sleep(3)
    f.term("1a") if CONTROL else f.kill("1a")
    need("the spare", lambda: f.role("p1", "standby") == "s1")
    wait(f.protected, 15)
    say(f.picture(), "|", f.status("1b")["why_unprotected"])
    sh("ip -n 1a -brief -4 address")
    load.lap()
    f.power_cut("1b")
    time.sleep(20)
    say(f"after the power cut of b, peers waited {load.stall:.1f} s for an answer;", f.picture())
    return load.stall > 10


main(script)
