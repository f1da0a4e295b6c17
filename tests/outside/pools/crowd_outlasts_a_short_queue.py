#!/usr/bin/python3
"""2,000 peers of M3UA outlast a kill and a forced drain of backends that have listen(5). --control has 20."""
import os
import time

from ends import code_of, number_of
from lab import ONE, PEER, THREE, TWO, main, wait


def play(lab, control):
    ports = list(range(3001, 3001 + (20 if control else int(os.environ.get("PEERS", 2000)))))
    guests = {each: lab.guest(each) for each in (ONE, TWO, THREE, PEER)}
    ends = {each: guests[each].end() for each in guests}
    for end in ends.values():
        end.run("import resource; resource.setrlimit(resource.RLIMIT_NOFILE, (8192, 8192))")
    for address in ONE, TWO, THREE:
        ends[address].listen(address, 2905, "m3ua_echo", backlog=5, streams=2)
    lab.pair(2905, (ONE, TWO, THREE), pool='balance = "together"')
    peers = ends[PEER]
    for first in range(0, len(ports), 100):
        peers.run(
            f"""for port in {ports[first : first + 100]}:
            self.dial('{PEER}', port, 2905, streams=2)
            self.send(port, m3ua(0x0301), M3UA); self.send(port, m3ua(0x0401), M3UA)"""
        )
        time.sleep(0.2)
    assert wait(lambda: len(peers.events("got")) == 2 * len(ports), 60)
    peers.load(ports, 200, 50, "(m3ua_data(1, 1, 2, n), M3UA, 1)")

    def actives():
        return sum(code_of(e.data) == 0x0401 for a in (ONE, TWO, THREE) for e in ends[a].events("got"))

    for how in "kill", "drain":
        time.sleep(3)
        (at_work,) = [name for name, count in lab.backends("peers").items() if count]
        began, before = time.monotonic(), actives()
        ends[at_work.split(":")[0]].kill() if how == "kill" else lab.command("backends", "drain", "--force", at_work)
        wait(lambda: actives() >= before + len(ports), 40, must=False)
        print(f"The move after the {how} took {time.monotonic() - began:.1f} s.", lab.backends("peers"))
    peers.run("self.timers.clear()"), time.sleep(6)
    data = lambda kind: [number_of(e.data) for e in peers.events(kind) if code_of(e.data) == 0x0101]  # noqa: E731
    sent, got, listed = data("sent"), data("got"), {number_of(each["payload"]) for each in lab.export()[1]}
    gone, twice = set(sent) - set(got) - listed, len(got) - len(set(got))
    print(f"Of {len(sent)} messages, {len(gone)} are neither echoed nor listed, and {twice} came twice.")
    print(f"{len(peers.events('down'))} peers lost their association.", *lab.said("backend_down"), sep="\n")
    return bool(gone or twice or peers.events("down"))


main(play)
