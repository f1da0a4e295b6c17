"""usage: storm_app.py CHECKOUT NAME [worker] [spools]: echoes in commits, and records all in NAME.jsonl."""
import json
import os
import sys
import time

sys.path.insert(0, sys.argv[1] + "/build/lib")
import hitless  # noqa: E402

record = open(sys.argv[2] + ".jsonl", "a", buffering=1)
client = hitless.Client(
    "echo",
    ["203.0.113.1", "203.0.113.2"],
    key_file="site/application/echo.key",
    auto_commit="auto" in sys.argv,
    worker="worker" in sys.argv,
    receive_buffer=int(os.environ.get("BUFFER", 1 << 24)),
)


def note(kind, **more):
    record.write(json.dumps({"kind": kind, "t": round(time.monotonic(), 3), "pid": os.getpid(), **more}) + "\n")


def label(m):
    return m.payload[:24].decode().strip()


def described(events):
    return [(label(e), str(tuple(e.name)), e.maybe_seen) for e in events if isinstance(e, hitless.Message)]


def failures(events):
    return [(label(e.message), e.never_sent, e.maybe_seen) for e in events if isinstance(e, hitless.SendFailed)]


def read_spool():
    try:
        while events := list(client.read_spool(timeout=20)):
            note("read", m=described(events), failed=failures(events))
    except hitless.SpoolDamaged:
        note("damaged")
    note("releasing")
    client.release_spool()
    note("released")


note("start")
down = set()
while True:
    while os.path.exists("hold"):
        time.sleep(0.02)
    events, taken = list(client.receive(timeout=0.2, limit=400 if "flood" in sys.argv else 40)), []
    if described(events) or failures(events):
        note("got", m=described(events), failed=failures(events))
    for event in events:
        if isinstance(event, hitless.Message):
            taken.append(event)
        elif not isinstance(event, (hitless.PathChanged, hitless.Writable, hitless.SendFailed)):
            note(type(event).__name__, event=repr(event)[:260])
            if isinstance(event, (hitless.Resumed, hitless.Lost, hitless.Deposed)):
                taken, down = [], set()
            elif isinstance(event, hitless.Down):
                down.add(event.association)
    try:
        if "auto" in sys.argv:
            for m in taken:
                try:
                    client.send(hitless.Message(m.association, m.payload, m.stream), timeout=5)
                except hitless.Error:
                    note("committing", m=[label(m)], silent=[label(m)])
        while events and "auto" not in sys.argv:
            answers = [hitless.Message(m.association, m.payload, m.stream) for m in taken if m.association not in down]
            try:
                taken and note(
                    "committing", m=[label(m) for m in taken], silent=[label(m) for m in taken if m.association in down]
                )
                ticket = client.commit(answers)
            except hitless.NoAssociation as error:
                down.add(answers[error.send or 0].association)
                continue
            if taken:
                note("commit", m=[label(m) for m in taken])
                client.await_acceptance(ticket, timeout=0.3)
                note("accepted", m=[label(m) for m in taken])
            break
    except (hitless.Error, TimeoutError) as error:
        note("error", error=repr(error))
    if "spools" in sys.argv and any(isinstance(event, hitless.Spooled) for event in events):
        try:
            read_spool()
        except (hitless.Error, TimeoutError) as error:
            note("spool_error", error=repr(error))
    time.sleep(0.01)
