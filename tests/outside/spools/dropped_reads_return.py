#!/usr/bin/python3
"""usage: dropped_reads_return.py CHECKOUT [--control] [--reclaim]

A program dies with reads in doubt. Machine a loses power, and a spare replaces it. The operator exports the reads and
drops them. b and the spare are restarted in turn. Then a boots, and with --reclaim takes its side back. The export must
stay empty. With --control nothing is restarted."""

import re
import sys
import time

sys.dont_write_bytecode = True
import kit  # noqa: E402

PERMIT = '[[permit]]\napplication = "echo"\ntransport = "udp"\n'
READS = 10000


def exported(site):
    done = site.run("b", "mailbox export -a echo --retained", show=False)
    lines = [line for line in kit.lines_of(done) if "payload" in line]
    print(f"the export exits with {done.returncode}: {len(lines)} reads, {({line['reason'] for line in lines})}")
    return len(lines)


def script():
    site = kit.Site(kit.SETTINGS, init="--spares link0,mgmt0")
    site.edit("ab", lambda text: re.sub(r"\[\[listener\]\]\n.*\n.*\n.*\n", PERMIT, text))
    kit.add_spare(site)
    site.up()
    kit.start_spare(site)
    kit.start_exec(site, kit.ROOT)
    time.sleep(2)
    peer = kit.Peer()
    for n in range(READS):
        peer.send(b"read %d" % n + bytes(1100))
    kit.need("the answers", lambda: len(peer.received) == READS, 60)
    site.kill("exec")
    peer.abort()
    time.sleep(4)
    site.power_cut("a")
    kit.need("the spare", lambda: site.protected("bs"), 40)
    kit.need("the reads", lambda: exported(site) == READS, 0)
    site.run("b", "mailbox drop --retained -a echo")
    time.sleep(3)
    kit.need("an empty export", lambda: exported(site) == 0, 0)
    for node in "" if kit.CONTROL else "sb":
        site.term(node)
        kit.start_spare(site) if node == "s" else site.start(node)
        kit.need("protection", lambda: site.protected("bs"), 40)
    site.start("a")
    time.sleep(6)
    if "--reclaim" in kit.ARGS:
        kit.sh(f"nsenter --net=/run/netns/a {kit.HITLESS} reclaim site/a/hitless.toml")
        kit.need("protection", site.protected, 40)
        time.sleep(4)
    return exported(site) > 0


kit.main(script)
