#!/usr/bin/python3
"""usage: former_owners_copies_have_no_peer.py CHECKOUT [--control] [memory]

Ten sends of a program under `hitless exec` are unconfirmed, and the operator hands the application over. After a
blackout one machine is late, and meanwhile the former owner is stopped. Its parked copies must name their peer, and
`feed --all` must bring the peer every send. With --control there is no hand-over.
With `memory`, `wal.always` is off, so no spool has them."""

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
    site = kit.Site(kit.SETTINGS + "\n[wal]\nalways = false" * ("memory" in kit.ARGS), top="threads = 1").up()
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
    if not kit.CONTROL:
        site.run(site.primary(), "hand-over --application echo")
        time.sleep(2)
    site.power_cut("a", "b")
    peer.state = "ended"
    site.start("a")
    kit.need("the wait for b", lambda: site.status("a").get("spools_wait_for"))
    time.sleep(2)
    site.term("exec")
    time.sleep(5)
    site.start("b")
    kit.need("the seal", lambda: site.protected() and not site.status(site.primary()).get("spools_wait_for"))
    time.sleep(4)
    node = site.primary()
    items = kit.lines_of(site.run(node, "mailbox export -a echo", show=False))
    unsent = [each for each in items if each.get("reason") == "unsent"]
    print(len(unsent), "are listed:", {(each["name"].split("-")[0], each["peer_port"]) for each in unsent})
    peer = kit.Peer()
    site.run(node, "mailbox feed -a echo --all")
    time.sleep(2)
    print(f"The peer has got {len(peer.received)}, of which {len(set(peer.received))} differ.")
    return len(set(peer.received)) < 10 or not all(each["peer_port"] for each in unsent)


kit.main(script)
