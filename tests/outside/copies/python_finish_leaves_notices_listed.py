#!/usr/bin/python3
"""usage: python_finish_leaves_notices_listed.py CHECKOUT [--control] [COUNT]

COUNT sends (200,000) are unconfirmed at a blackout, and one machine is late. A Python application gets all their
notices, commits, calls finish() and ends. None may be listed as unsent. With --control it stays for 3 s.
"""

import sys
import time

sys.dont_write_bytecode = True
import kit  # noqa: E402

COUNT = int(next((word for word in kit.ARGS if word.isdigit()), 200000))
APPLICATION = f"""
import sys, time
sys.path.insert(0, sys.argv[1] + "/build/lib")
import hitless
client = hitless.Client("echo", ["203.0.113.1", "203.0.113.2"], key_file="site/application/echo.key", auto_commit=False)
failed = []
while len(failed) < {COUNT}:
    events = list(client.receive(timeout=0.1))
    failed += [each.message.payload[:16] for each in events if isinstance(each, hitless.SendFailed)]
    try:
        for each in events:
            if isinstance(each, hitless.Message) and each.payload == b"go":
                for n in range({COUNT} // 20):
                    client.send(hitless.Message(each.association, (b"%x" % n).ljust(100)), timeout=5)
                print("sent", flush=True)
        answers = [hitless.Message(m.association, m.payload) for m in events if isinstance(m, hitless.Message)]
        events and client.commit([m for m in answers if m.payload != b"go"], timeout=5)
    except hitless.Error as error:
        print(repr(error), flush=True)
time.sleep({3 * kit.CONTROL})
client.finish()
client.close()
print(len(failed), "notices, and it has finished")
"""


def script():
    site = kit.Site(kit.SETTINGS, top="threads = 1", disk_mb=2000).up()
    site.spawn("app", [sys.executable, "-B", "-c", APPLICATION, kit.ROOT])
    peers = [kit.Peer(5000 + n) for n in range(20)]
    for peer in peers:
        peer.deaf = True
        peer.send(b"go")
    kit.need("the sends", lambda: site.log("app").count("sent") == 20, 60)
    time.sleep(2)
    site.power_cut("a", "b")
    for peer in peers:
        peer.state = "ended"
    site.start("a")
    kit.need("the wait for b", lambda: site.status("a").get("spools_wait_for"))
    traffic = kit.Traffic(site, count=2, rate=100, echo=False)
    time.sleep(4)
    traffic.lap("while they are parked")
    site.start("b")
    while site.procs["app"].poll() is None and traffic.stall < 20:
        time.sleep(0.01)
    print(f"worst stall until its end: {traffic.stall:.2f} s;", site.log("app").splitlines()[-1])
    traffic.going = False
    kit.need("protection", site.protected)
    time.sleep(2)
    items = kit.lines_of(site.run(site.primary(), "mailbox export -a echo --set-aside", show=False))
    print(f"{len(items)} are listed as unsent")
    return bool(items)


kit.main(script)
