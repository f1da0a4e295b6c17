#!/usr/bin/python3
"""A twin that is replaced by `hand-over` while it waits in `release_spool()` never returns from that call.

It bids for the mailbox no more, so when the new owner ends, nobody serves the peers. The release must be on its way
at that moment, so the mailbox changes hands up to eight times while the spool is being read.
With --control each owner is replaced in the ordinary way, because it is paused.
With --stuck the trigger is `stuck_after_ms`, and not the command.
"""
import signal
import sys
import time

from kit import CONTROL, HarnessFailure, Peer, Site, log, main, need, wait

TWIN = """
import contextlib, faulthandler, signal, sys, hitless
faulthandler.register(signal.SIGUSR1)
with hitless.Client(sys.argv[1], sys.argv[3:], key_file=sys.argv[2]) as client:
    while True:
        for event in client.receive():
            with contextlib.suppress(hitless.Error):
                if isinstance(event, hitless.Message):
                    client.send(event)
                elif isinstance(event, hitless.Spooled):
                    print("reading")
                    while events := client.read_spool(limit=1):
                        list(events)
                        client.release_spool()
                    client.release_spool()
                    print("read all")
"""


def script():
    stuck = "--stuck" in sys.argv and not CONTROL
    open("twin.py", "w").write(TWIN)
    site = Site(application="stuck_after_ms = 300" * stuck).up()
    peer = Peer()
    link = peer.connect()
    for number in range(25000):
        link.send(b"%d" % number)
    need("the SACKs", link.idle)
    site.boot("a", "b")
    site.start("a", "b")
    need("protection", site.protected, 60)
    link = peer.connect()

    def has_twin():
        return site.status(site.primary() or "a").get("applications", [{}])[0].get("candidates") == 1

    owner, twin = "first", "second"
    site.app(owner, "twin.py")
    need("the reading", lambda: "reading" in log(owner))
    site.app(twin, "twin.py")
    need("the twin", has_twin)
    for changes in range(1, 9):
        if "read all" in log(owner):
            raise HarnessFailure("the spool was read too soon")
        readings = log(twin).count("reading")
        if CONTROL:
            site.procs[owner].send_signal(signal.SIGSTOP)
        elif stuck:
            link.send(b"a live message")
        else:
            site.command("hand-over", "--application", "app")
        need("the next owner", lambda: log(twin).count("reading") > readings)
        site.procs[owner].send_signal(signal.SIGCONT)
        owner, twin = twin, owner
        if not wait(has_twin, 2):
            break

    site.kill(owner)
    link.send(b"is anybody there?")

    def attached():
        return site.status(site.primary() or "a").get("applications", [{}])[0].get("attached")

    time.sleep(1)
    answered = wait(attached, 15) and wait(lambda: b"is anybody there?" in link.received, 100)
    print(f"after {changes} changes of owner, and the last one's death, the peer is answered: {bool(answered)}")
    if answered:
        return False
    site.procs[twin].send_signal(signal.SIGUSR1)
    time.sleep(0.3)
    print("the survivor:", *log(twin).splitlines(), sep="\n  ")
    if attached() or "in release_spool" not in log(twin):
        raise HarnessFailure("the survivor is held up by something else")
    return True


main(script)
