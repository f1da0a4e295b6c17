#!/usr/bin/python3
"""usage: former_exec_drops_its_earlier_sends.py CHECKOUT [--control] [back] [disks-stay] [memory]

Ten sends of a program under `hitless exec` are unconfirmed. The operator hands the application over to its twin, and
the former owner waits as a twin. Then both machines fail, and come back with empty disks, so that the former owner has
the last copies. Each send must end in the list, a file or a spool. `back` hands over twice. With --control there is no
hand-over. With `memory` the disks stay, and `wal.always` is off."""

import glob
import os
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
    memory = "\n[wal]\nalways = false" * ("memory" in kit.ARGS)
    site = kit.Site(kit.SETTINGS + memory, top="threads = 1").up()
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
    for _ in range(0 if kit.CONTROL else 1 + ("back" in kit.ARGS)):
        site.run(site.primary(), "hand-over --application echo")
        time.sleep(2)
    site.power_cut("a", "b")
    peer.state = "ended"
    memory or "disks-stay" in kit.ARGS or kit.sh("rm -r disk-a/state disk-b/state")
    site.start("a")
    site.start("b")
    kit.need("the seal", lambda: site.protected() and not site.status(site.primary()).get("spools_wait_for"))
    time.sleep(12)
    node = site.primary()
    items = kit.lines_of(site.run(node, "mailbox export -a echo", show=False))
    unsent = [each for each in items if each.get("reason") == "unsent"]
    spools, files = kit.spools(site, node), [name for name in glob.glob("*.aside*") if os.path.getsize(name)]
    spools = [each for each in spools if "retained" not in each["application"]]
    for name in "exec", "twin":
        print(
            *(
                f"{name}: {line}"
                for line in site.log(name).splitlines()
                if "hitless exec" in line and "(unsent)" not in line
            ),
            sep="\n",
        )
    print(f"of 10 accepted sends the peer has {len(peer.received)}, and {len(unsent)} are listed; {spools=} {files=}")
    print({(each["name"].split("-")[0], each["peer_port"]) for each in unsent})
    return len(unsent) < 10 and not spools and not files


kit.main(script)
