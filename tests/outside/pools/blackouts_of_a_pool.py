#!/usr/bin/python3
"""Both gateways lose power, once or twice, while backends and peers are behind in random ways. The operator then
exports, imports and removes each spool. Each message of a peer must be read or listed, under its own peer, and so must
each of a backend's. SEED and ROUNDS choose the run. KIND is m3ua, diameter or other.
"""
import collections
import json
import os
import random
import shutil
import time

from ends import number_of
from lab import ONE, PEER, TWO, activate, main, open_diameter, wait

KIND = os.environ.get("KIND", "m3ua")
PORT, ROLE, MAKE = {
    "m3ua": (2905, "m3ua", "m3ua_data(1, 1, 2, n, 900), M3UA"),
    "diameter": (3868, "diameter", "diameter(0xC0, 272, n, avp(999, bytes(900) + word(n), 0)), DIAMETER"),
    "other": (5000, None, "bytes(900) + word(n), 99"),
}[KIND]


def play(lab, control):
    dice = random.Random(os.environ.get("SEED", "1"))
    guests = {each: lab.guest(each) for each in (ONE, TWO, PEER)}
    servers, shows = {}, False

    def serve(address):
        servers[address] = guests[address].end()
        servers[address].listen(address, PORT, ROLE)

    def blackout():
        for node in "ab":
            lab.processes[node].kill()
        time.sleep(0.5)
        for node in "ab":
            shutil.rmtree(f"site/{node}/run"), lab.start(node)
        lab.await_pair(), time.sleep(4)

    def numbers(ends, kind):
        return {number_of(e.data): e.link for end in ends for e in end.events(kind) if len(e.data) > 900}

    serve(ONE), serve(TWO)
    lab.pair(PORT, pool='retain_ms = 1000\nbalance = "together"')
    for turn in range(int(os.environ.get("ROUNDS", 4))):
        peers, ports, base = guests[PEER].end(), [3001 + 10 * turn + each for each in range(2)], (turn + 1) * 100000
        for port in ports:
            if KIND == "diameter":
                assert open_diameter(peers, port)
            else:
                peers.dial(PEER, port, PORT)
                assert activate(peers, port, 1) if ROLE else wait(lambda: peers.events("up", port))
        (busy,) = [name.split(":")[0] for name, count in wait(lambda: lab.backends("peers")).items() if count]
        ever, server = list(servers.values()), servers[busy]
        wait(lambda: all(server.events("up", port) for port in ports))
        server.set(reads=False), peers.set(answers=False, reads=dice.random() < 0.5)
        there, back = dice.choice([50, 1000, 3300]), dice.choice([0, 1000, 3300])
        for end, first, count in (peers, base, there), (server, base + 50000, back):
            end.run(f"for n in range({first}, {first + 2 * count}): self.send({ports[0]} + n % 2, *({MAKE}))")
        time.sleep(dice.choice([4, 14, 34 if KIND == "diameter" else 5]))
        how = dice.choice(["nothing", "close", "abort", "kill", "drain", "close and kill"])
        if how.startswith(("close", "abort")):
            peers.close(ports[0], aborts=how == "abort"), time.sleep(1)
        if how.endswith("kill"):
            server.kill()
        if how == "drain":
            lab.command("backends", "drain", f"{busy}:{PORT}", "--force")
        time.sleep(dice.choice([0, 0.2, 2, 7]))
        twice = dice.random() < 0.3
        blackout()
        if twice:
            blackout()
        peers.set(reads=True), time.sleep(2)  # Its SCTP has acknowledged those.
        for end in peers, *ever:
            end.is_dead or end.kill()
        serve(ONE), serve(TWO)
        spools = json.loads(lab.command("spool", "list", "--json").stdout)
        for spool in spools["spools"] if isinstance(spools, dict) else spools:
            exported = lab.command("spool", "export", "--id", spool["id"])
            done = lab.command("mailbox", "import", "-a", "servers", input=exported.stdout)
            removed = lab.command("spool", "remove", "--id", spool["id"]) if exported.stdout else done
            if exported.stdout and (done.returncode or removed.returncode):
                print(" ", spool["application"], done.stderr.strip(), removed.stderr.strip())
        time.sleep(2)
        items = [each for each in lab.export()[1] if len(each["payload"]) > 900]
        listed = {number_of(each["payload"]): each for each in items}
        sent, got = numbers([peers, *ever], "sent"), numbers([peers, *ever], "got")
        gone = sorted(set(sent) - set(got) - set(listed))
        if how.startswith(("close", "abort")):  # The peer has itself discarded what it had not read.
            gone = [n for n in gone if n < base + 50000 or sent[n] != ports[0]]
        wrong = [
            n
            for n, each in listed.items()
            if n in sent and (each["peer_port"], each["reason"] == "unsent") != (sent[n], n >= base + 50000)
        ]
        reasons = dict(collections.Counter(each["reason"] for each in items))
        print(there, back, how, twice, reasons, "repeats", len(items) - len(listed), "wrong", len(wrong))
        if gone or wrong:
            print("  gone", len(gone), gone[:3], gone[-3:], "wrong", [listed[n] | {"payload": n} for n in wrong[:1]])
            shows = True
        lab.command("mailbox", "drop", "-a", "servers", "--all")
        lab.command("mailbox", "drop", "-a", "servers", "--retained")
        wait(lambda: set(lab.backends("health").values()) == {"healthy"})
    return shows


main(play)
