#!/usr/bin/python3
"""After `Finish` an NGAP association has 64 s without an instance. A gateway that started since then gives it 4 s.

echo.c is stopped in order. The standby is then restarted and made primary, as in a rolling upgrade.
With --control the standby is restarted before the application stops.
"""
import signal
import time

from kit import BIN, CONTROL, HarnessFailure, Peer, Site, log, main, need, now, wait


def script():
    site = Site(extra='[[listener]]\nport = 38412\napplication = "app"\n').up()
    site.app("echo", f"{BIN}/hitless-echo-c")
    link = Peer().connect(38412)
    link.send(b"hello")
    need("an echo", lambda: link.received)

    def restart_standby():
        standby = "b" if site.primary() == "a" else "a"
        site.kill(standby, number=signal.SIGTERM)
        site.start(standby)
        need("protection", site.protected)
        time.sleep(1)

    if CONTROL:
        restart_standby()
    if site.kill("echo", number=signal.SIGTERM) != [0]:
        raise HarnessFailure("the application did not end in order")
    finished = now()
    if not CONTROL:
        restart_standby()
    need("a switchover", lambda: site.command("switchover")[0] == 0)
    wait(lambda: link.state != "up", 20)
    print(f"{now() - finished:.1f} s after Finish, the association is {link.state}")
    print(*(line for node in "ab" for line in log(node).splitlines() if "application_absent" in line), sep="\n")
    return link.state != "up"


main(script)
