#!/usr/bin/python3
"""library_limits.py ROOT: checks the libraries' promises that the random runs do not reach, and prints each verdict."""
import os
import sys
import time

from kit import sctp, stage
from kit.stage import hitless

now, broken = time.monotonic, []
site, play = stage.start(
    lambda text: text.replace('key_file = "check.key"\n', 'key_file = "check.key"\nmax_deliveries = 2\n')
    + '\n[[listener]]\nport = 38412\napplication = "check"\n',
    disk_mb=3000,
)
peer = sctp.Peer()


def check(promise, held, detail=""):
    print("held  " if held else "BROKEN", promise, detail, flush=True)
    broken.extend([] if held else [promise])


def until(app, kind, seconds=10):
    end, events = now() + seconds, []
    while now() < end and not any(isinstance(event, kind) for event in events):
        events += app.receive(timeout=0.02)
    return next((event for event in events if isinstance(event, kind)), None)


def refusal(call, *arguments, **keywords):
    try:
        call(*arguments, **keywords)
    except hitless.Error as error:
        return error


app = stage.client(site, auto_commit=False)
until(app, hitless.Resumed)
call = peer.dial(5000, tsn=2**32 - 50)
up = until(app, hitless.Up)
waits = sorted(call.send(b"x" * 100) for _ in range(200))
check("P137, a SACK's delay", waits[-3] < 0.06, f"median {waits[100] * 1000:.1f} ms, worst {waits[-1] * 1000:.1f} ms")
while list(app.receive(timeout=0.2)):
    pass

table = {}
for number, fault in enumerate(["wait 0.1", "crash primary; start primary", "power primary", "swap primary"]):
    sends = [hitless.Message(up.association, b"%d %d" % (number, i) + bytes(500)) for i in range(8192)]
    sends[-1].payload += bytes((4 << 20) - sum(len(send.payload) for send in sends))
    changes = {(0, os.urandom(1024)): os.urandom(2 << 20) for _ in range(2)}
    changes |= {(up.association, os.urandom(8)): os.urandom(100) for _ in range(8190)}
    checkpoint, before = os.urandom(64 << 10), len(call.received)
    ticket = app.commit(sends, checkpoint, timeout=30, changes=changes)
    table |= changes
    play(fault)
    app.await_acceptance(ticket, 10)
    expected = b"".join(send.payload for send in sends)
    site.wait(lambda: sum(map(len, call.received[before:])) >= len(expected), 25)
    check(f"P145, the largest commit, then `{fault}`", b"".join(call.received[before:]) == expected)
    play("until protected")
too_large = [
    refusal(app.commit, [hitless.Message(up.association, b"x")] * 8193),
    refusal(app.commit, checkpoint=bytes(65537)),
    refusal(app.commit, changes={(0, bytes(1025)): b""}),
    refusal(app.commit, changes={(0, b""): bytes((2 << 20) + 1)}),
    refusal(app.send, hitless.Message(up.association, bytes((1 << 20) + 1))),
    refusal(app.send, hitless.Message(up.association, b"x", stream=16)),
]
check("P145, P74, one more is refused", all(isinstance(error, hitless.InvalidRequest) for error in too_large))
app.finish(5)
app.close()
app = stage.client(site, auto_commit=False)
resumed = until(app, hitless.Resumed)
check("P42, a successor's state", resumed.table == table and resumed.checkpoint == checkpoint)

for number in range(5):
    call.send(b"batch %d" % number)
time.sleep(0.1)
first = next(iter(app.receive(timeout=1)))
refused = refusal(app.commit)
rest = list(app.receive(timeout=1))
check(
    "P143, events that are not taken",
    refused and [e.payload[-1:] for e in [first, *rest]] == [b"%d" % n for n in range(5)],
)
app.finish(5)
app.close()
app = stage.client(site)
again = [event for _ in range(10) for event in app.receive(timeout=0.1) if isinstance(event, hitless.Message)]
check("P98, Finish consumes nothing", len(again) == 5 and all(event.maybe_seen for event in again))

other = hitless.Client("check", [f"{site.run_dir(node)}/application.sock" for node in "ab"], pair="another")
check("P99, another pair's name", until(other, hitless.Refused, 2) and not until(other, hitless.Resumed, 0.5))
other.close()

site.cut(deaf=["peer1"])
began = now()
while not (full := refusal(app.send, hitless.Message(up.association, bytes(60000)))) or now() < began + 2:
    time.sleep(0.001)
site.cut(deaf=["peer1"], verb="delete")
check("N19, stalled_ms of a deaf peer", 1.2 < full.stalled <= 2.1, f"{full.stalled} s after 2 s")
check("P141, Writable", until(app, hitless.Writable, 15))
site.wait(lambda: app.inspect(up.association, 1).queued_bytes == 0, 15)

began = now()
site.kill(["a", "b"])
news = until(app, hitless.Reachability)
check("P79, Reachability", news and not news.reachable and 1.9 < now() - began < 2.4, f"after {now() - began:.2f} s")
site.start("a"), site.start("b")
check("P79, and its end", (news := until(app, hitless.Reachability)) and news.reachable)
play("until protected")
check("P32, the call outlasts both processes", call.send(b"still there") < 3 and until(app, hitless.Message))
app.commit(), app.finish(5), app.close()

for payload in b"good 1", b"deadly", b"good 2":
    call.send(payload)
got, crashes = [], 0
while b"good 2" not in got and crashes < 30:
    app, end = stage.client(site), now() + 5
    while now() < end and b"good 2" not in got and app:
        for event in app.receive(timeout=0.05):
            if getattr(event, "payload", None) == b"deadly":
                time.sleep(0.05)
                app, crashes = app.close(), crashes + 1
                break
            got += [event.payload] if isinstance(event, hitless.Message) else []
listed = site.command(site.primary(), "mailbox", "export", "--application", "check").communicate()[0]
check("P147, max_deliveries", b"good 1" in got and b"good 2" in got, f"{crashes} crashes; {listed[-300:]!r}")

radio = peer.dial(5001, to_port=38412)
radio.send(b"setup", protocol=60)
until(app, hitless.Message)
app.close()
began = now()
kind, _ = radio.control.get(timeout=10)
check("P196, NGAP without an instance", kind == sctp.SHUTDOWN and 3.9 < now() - began < 5.5, f"{now() - began:.1f} s")
check("P25, the others stay", call.control.empty())
print("deaths:", site.deaths, file=sys.stderr)
stage.verdict(bool(broken or site.deaths))
