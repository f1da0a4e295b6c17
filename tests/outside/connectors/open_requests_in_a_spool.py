#!/usr/bin/env python3
"""A pool's backend holds ten Diameter requests, unanswered, when the whole site loses power. Afterwards the operator
exports each spool, imports it into the pool's list, and removes it, as docs/operating/operations.md says. Each request
must then be in `mailbox export`. In the control the ten are of an unknown protocol."""

import json
import shutil
import time

import kit
from kit import Diameter, avp, hitless


def case(site):
    def react(event):
        if isinstance(event, hitless.Message) and event.payload[5:8] == b"\0\1\1":
            answer = Diameter(event.payload).answer(avp(268, 2001) + kit.capabilities("ocs.server"))
            backend.send(event.association, answer, payload_protocol=46)

    site.pool(3868)
    backend, peer = kit.End("q", react=react), kit.End()
    backend.listen(3868)
    link = peer.connect(3868)
    peer.send(link, Diameter.make(0x80, 257, 0, 1, 1, kit.capabilities("pgw.client")), payload_protocol=46)
    kit.wait(peer.got)
    sent = {Diameter.make(0xC0, 271, 3, each, each, avp(263, f"record-{each}")) for each in range(10, 20)}
    for each in sent:
        peer.send(link, each, payload_protocol=99 if kit.CONTROL else 46)
    kit.wait(lambda: sent <= set(backend.got()))
    time.sleep(1.5)
    for node in "abq":
        site.processes[node].kill()
    time.sleep(0.3)
    shutil.rmtree("a/run"), shutil.rmtree("b/run")  # as at a boot
    site.start("a"), site.start("b")
    site.await_pair()
    time.sleep(4)
    assert "cold start" in open("a.log").read()
    print(site.command("spool", "list").stdout, end="")
    spools = json.loads(site.command("spool", "list", "--json").stdout)
    for spool in spools["spools"] if isinstance(spools, dict) else spools:
        lines = site.command("spool", "export", "--id", spool["id"]).stdout
        if not lines:  # It has gone with its twin.
            continue
        print(
            spool["application"], "has", sorted({json.loads(each).get("type", "copy") for each in lines.splitlines()})
        )
        done = site.command("mailbox", "import", "-a", "servers", input=lines)
        print("  import:", done.returncode, (done.stdout + done.stderr).strip())
        if done.returncode == 0:
            print("  remove:", site.command("spool", "remove", "--id", spool["id"]).returncode)
    listed = sent & {each["payload"] for each in site.export("--retained", application="servers")}
    print(f"{len(listed)} of the 10 are listed")
    return listed != sent


kit.main(case)
