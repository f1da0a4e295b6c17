#!/usr/bin/python3
"""A pool rolls from the version in OLD= (a built checkout) to this one, with a step back between.

--parked: while only one machine is upgraded, an ASP is behind at a forced drain, and the old machine then takes over.
--unread-up: the backend hangs under the old version, and is killed under the new. --unread-back: the other way round.
--lost-back: it hangs and is killed under the new one, and the old one then exports.
Without these, all is done under load. --control runs this version on both machines.
"""
import collections
import os
import signal
import sys
import time
from pathlib import Path

from ends import code_of, number_of
from lab import ONE, PEER, TWO, activate, main, wait

PORTS = list(range(3001, 3021))


def data(end, kind, link=None):
    return [number_of(each.data) for each in end.events(kind, link) if code_of(each.data) == 0x0101]


def play(lab, control):
    new = lab.hitless
    lab.hitless = new if control else Path(os.environ["OLD"]) / "build/bin/hitless"
    guests = {each: lab.guest(each) for each in (ONE, TWO, PEER)}
    ends = {each: guests[each].end() for each in guests}
    peers = ends[PEER]
    for address in ONE, TWO:
        ends[address].listen(address, 2905, "m3ua_echo")
    lab.pair(2905, pool='balance = "together"')
    first = lab.primary()
    second = "b" if first == "a" else "a"

    def replace(node, program):
        lab.stop(node, signal.SIGTERM)
        lab.programs[node] = program
        lab.start(node)
        lab.await_pair()

    def switch_to(node):
        wait(lambda: lab.primary() == node or lab.command("switchover", "--force").returncode == -1, 30)
        lab.await_pair()

    def listed():
        notes, messages = lab.export()
        print("Listed:", dict(collections.Counter(each["reason"] for each in messages)), notes)
        return {number_of(each["payload"]) for each in messages}

    for port in PORTS:
        peers.dial(PEER, port, 2905)
        assert activate(peers, port, port)
    (at_work,) = [name.split(":")[0] for name, count in lab.backends("peers").items() if count]
    backend, other = ends[at_work], ends[TWO if at_work == ONE else ONE]
    if "--parked" in sys.argv:
        replace(second, new)
        switch_to(second)
        peers.set(reads=False, keeps=16)
        backend.set(keeps=16)
        backend.run("for n in range(3000): self.send(3001, m3ua_data(1, 1, 2, n, 1000), M3UA, 1)")
        time.sleep(4)
        print(
            lab.command("backends", "drain", f"{at_work}:2905", "--force", "--timeout", "8").stdout
        )  # It may wait for the ASP.
        time.sleep(2)
        switch_to(first)
        peers.set(reads=True)
        time.sleep(8)
        sent, got = data(backend, "sent"), data(peers, "got")
        gone = set(sent) - set(got) - listed()
        print(f"The backend sent {len(sent)}, and saw {backend.events('down', 3001)}. The ASP has {len(got)}.")
        print(f"{len(gone)} are neither delivered nor listed. Ended:", peers.events("down"))
        backend = other
        backend.run("self.send(3001, m3ua_data(1, 1, 2, 9999, 1000), M3UA, 1)")
        time.sleep(1)
        switch_to(second)
        time.sleep(4)
        later = data(peers, "got")[len(got) :]
        print(f"Back on the new version, it has {len(later)} more, in this order: {later[:3]} ...")
        return bool(gone)
    if mode := next((each for each in sys.argv if each in ("--unread-up", "--unread-back", "--lost-back")), None):
        replace(second, new)
        switch_to(first if mode == "--unread-up" else second)
        backend.set(reads=False)
        peers.run("for n in range(50): self.send(3001, m3ua_data(1, 1, 2, n, 100), M3UA, 1)")
        time.sleep(2)
        if mode != "--lost-back":
            switch_to(second if mode == "--unread-up" else first)
        time.sleep(5)
        backend.kill()
        time.sleep(5)
        if mode == "--lost-back":
            switch_to(first)
        missing = []
        for pause in (0, int(os.environ.get("LATER", 75))):
            time.sleep(pause)
            missing.append(len(set(range(50)) - set(data(other, "got")) - listed()))
        print("Neither read nor listed, at once and later:", missing, "Ended:", peers.events("down"))
        return any(missing)
    peers.load(PORTS, 1000, 600, "(m3ua_data(1, 1, 2, n, 200), M3UA, 1)")
    steps = [
        (replace, second, new),
        (switch_to, second),
        (switch_to, first),
        (switch_to, second),
        (replace, first, new),
    ]
    for step, *arguments in [*steps, (switch_to, first)]:
        time.sleep(1.5)
        step(*arguments)
    peers.dial(PEER, 3100, 2905)
    assert activate(peers, 3100, 1)
    print(lab.command("backends", "drain", f"{at_work}:2905", "--force").stdout)
    time.sleep(3)
    peers.set(timers=[])
    time.sleep(4)
    sent, got, there = data(peers, "sent"), data(peers, "got"), data(backend, "got") + data(other, "got")
    in_order = all(data(peers, "got", port) == sorted(set(data(peers, "got", port))) for port in PORTS)
    print(f"Sent {len(sent)}, read {len(there)}, echoed {len(got)}. In order: {in_order}.", peers.events("down"))
    listed()
    print(lab.command("backends").stdout, *lab.said("pool_", "backend_down")[:5], sep="\n")
    return sorted(sent) != sorted(there) or not in_order or bool(peers.events("down"))


main(play)
