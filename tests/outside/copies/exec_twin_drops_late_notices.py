#!/usr/bin/python3
"""usage: exec_twin_drops_late_notices.py CHECKOUT [--control] [paused]

Ten sends of a program under `hitless exec` are unconfirmed at a blackout, and one machine is late. Meanwhile the
operator hands the application over to its twin. Each send must end in the list, a file or a spool.
With `paused` the owner is instead paused while the first machine starts, so that the twin gets the new lineage.
With --control neither happens."""

import glob
import os
import signal
import sys
import time

sys.dont_write_bytecode = True
import kit  # noqa: E402

PROGRAM = """
import socket
ours = socket.socket(socket.AF_INET, socket.SOCK_SEQPACKET, 132)
ours.bind(("0.0.0.0", 2905))
ours.listen(64)
while True:
    data, _, flags, address = ours.recvmsg(4000)
    if not flags & 0x8000:
        ours.sendto(data, address)
        print("sent:", data.decode(), flush=True)
"""


def script():
    site = kit.Site(kit.SETTINGS, top="threads = 1").up()
    words = f"{kit.ROOT}/build/bin/hitless-exec -a echo -g 203.0.113.1,203.0.113.2 --aside exec.aside"
    words += " --key-file site/application/echo.key --finished-by rest --"
    command = [*words.split(), sys.executable, "-B", "-c", PROGRAM]
    site.spawn("exec", command)
    time.sleep(1)
    site.spawn("twin", [word.replace("exec.aside", "twin.aside") for word in command])
    peer = kit.Peer()
    peer.deaf = True
    kit.send_all(peer, b"message", 10)
    kit.need("the answers", lambda: site.log("exec").count("sent:") == 10)
    time.sleep(2)
    site.power_cut("a", "b")
    peer.state = "ended"
    is_paused = "paused" in kit.ARGS and not kit.CONTROL
    is_paused and site.procs["exec"].send_signal(signal.SIGSTOP)
    site.start("a")
    kit.need("the wait for b", lambda: site.status("a").get("spools_wait_for"))
    time.sleep(2)
    if is_paused:
        kit.need("the twin", lambda: "is the owner" in site.log("twin"))
        site.procs["exec"].send_signal(signal.SIGCONT)
    elif not kit.CONTROL:
        site.run("a", "hand-over --application echo")
    time.sleep(5)
    site.start("b")
    kit.need("the seal", lambda: site.protected() and not site.status(site.primary()).get("spools_wait_for"))
    time.sleep(4)
    node = site.primary()
    items = kit.lines_of(site.run(node, "mailbox export -a echo", show=False))
    unsent = [each for each in items if each.get("reason") == "unsent"]
    spools, files = kit.spools(site, node), [name for name in glob.glob("*.aside*") if os.path.getsize(name)]
    spools = [each for each in spools if "retained" not in each["application"]]
    for name in "exec", "twin":
        print(*(f"{name}: {line}" for line in site.log(name).splitlines() if "hitless exec" in line), sep="\n")
    print(f"of 10 accepted sends the peer has {len(peer.received)}, and {len(unsent)} are listed; {spools=} {files=}")
    return len(unsent) < 10 and not spools and not files


kit.main(script)
