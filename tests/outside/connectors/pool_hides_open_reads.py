#!/usr/bin/env python3
"""A Diameter server under `hitless exec` is stopped with ten requests open, which stay for a successor. The operator
then gives its name to a pool, by restarts. The pool "ends those associations and lists their messages", so the ten must
be in `mailbox export`. In the control the pool has another name."""

import time
from pathlib import Path

import kit
from kit import Diameter, avp

CER = Diameter.make(0x80, 257, 0, 1, 1, kit.capabilities("pgw.client"))
CEA = Diameter(CER).answer(avp(268, 2001) + kit.capabilities("ocs.server"))
SERVER = f"""
door = listening(); say("ready"); link = door.accept()[0]; link.recv(9999); link.send({CEA!r})
while link.recv(9999): say("request")
"""


def case(site):
    site.single("q", 11)
    site.pair()
    run, peer = site.exec(SERVER, "--finished-by", "answer", "--drain-for", "1").says("ready"), kit.End()
    link = peer.connect()
    peer.send(link, CER, payload_protocol=46)
    kit.wait(peer.got)
    sent = {Diameter.make(0xC0, 271, 3, each, each, avp(263, f"record-{each}")) for each in range(10, 20)}
    for each in sent:
        peer.send(link, each, payload_protocol=46)
    run.says("request\n", 10)
    time.sleep(1)
    run.stop()
    time.sleep(32)

    def count(when):
        listed = sent & {each["payload"] for each in site.export()}
        print(f"{when}, {len(listed)} of 10 are listed.")
        return len(listed)

    assert count("Before the change") == 10
    name = "servers" if kit.CONTROL else "app1"
    for node in sorted("ab", key=site.primary().__eq__):
        path = Path(f"{node}.toml")
        text = path.read_text().replace('{ name = "app1" }, ', "").replace('{ application = "app1" }, ', "")
        path.write_text(
            f'{text}[pool.{name}]\nbackends = ["192.0.2.11:5000"]\n[[listener]]\nport = 5000\npool = "{name}"\n'
        )
        site.processes[node].terminate(), site.processes[node].wait(), site.start(node)
        time.sleep(6)
    site.await_pair()
    time.sleep(6)
    print("With --retained:", [each["reason"] for each in site.export("--retained") if each["payload"] in sent][:2])
    return count("Afterwards") != 10


kit.main(case)
