#!/usr/bin/python3
"""usage: renamed_pair_forgets_reads.py CHECKOUT [--control]

A program under `hitless exec` reads 15,000 messages and dies, which leaves them in doubt. The pair is then renamed as
operations.md says. The operator exports every spool, and then the mailbox. With --control the pair keeps its name, and
loses its associations to a boot of both machines."""

import os
import shutil
import sys
import time

sys.dont_write_bytecode = True
import kit  # noqa: E402


def reads_in(done):
    return {line["payload"][:40] for line in kit.lines_of(done) if "payload" in line}


def script():
    site = kit.Site(kit.SETTINGS).up()
    kit.start_exec(site, kit.ROOT)
    peer = kit.Peer()
    for number in range(15000):
        peer.send((b"read %d" % number).ljust(1200))
    kit.need("the answers", lambda: len(peer.received) == 15000, 90)
    time.sleep(1)
    site.kill("exec")
    time.sleep(5)
    in_doubt = reads_in(site.run("a", "mailbox export -a echo", show=False))
    if len(in_doubt) != 15000:
        raise kit.HarnessFailure("the reads are not in doubt")

    site.term("b")
    site.term("a")
    site.term("arbiter")
    shutil.copy("site/arbiter/site.key", "site/arbiter/new.key")
    for node in "ab":
        if kit.CONTROL:
            shutil.rmtree(f"run-{node}")
        else:
            site.edit(node, lambda text: text.replace('pair = "site"', 'pair = "new"'))
            os.remove(f"disk-{node}/state/pair")  # the file that the refusal names
    site.start("arbiter")
    site.up()
    time.sleep(3)

    listed = reads_in(site.run("a", "spool export", show=False))
    while spools := kit.spools(site):
        site.run("a", "spool remove --id " + spools[0]["id"], show=False)
    done = site.run("a", "mailbox export -a echo --retained", show=False)
    print(f"mailbox export -> exit {done.returncode}: {done.stdout.splitlines()[:1]} {done.stderr}")
    missing = in_doubt - listed - reads_in(done)
    print(len(missing), "of 15000 reads in doubt are in no export")
    return bool(missing) and done.returncode == 0


kit.main(script)
