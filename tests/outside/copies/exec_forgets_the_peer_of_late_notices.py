#!/usr/bin/python3
"""usage: exec_forgets_the_peer_of_late_notices.py CHECKOUT [--control]

Ten sends of a program under `hitless exec` are unconfirmed at a blackout, and one machine is late. They are set aside.
The peer connects again, and `mailbox feed --all` must send them. With --control both machines return together."""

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
    words += " --key-file site/application/echo.key --finished-by answer --"
    command = [*words.split(), sys.executable, "-B", "-c", PROGRAM]
    site.spawn("exec", command)
    time.sleep(1)
    peer = kit.Peer()
    peer.deaf = True
    kit.send_all(peer, b"message", 10)
    kit.need("the answers", lambda: site.log("exec").count("sent:") == 10)
    time.sleep(2)
    site.power_cut("a", "b")
    peer.state = "ended"
    site.start("a")
    if not kit.CONTROL:
        kit.need("the wait for b", lambda: site.status("a").get("spools_wait_for"))
        time.sleep(2)
    site.start("b")
    kit.need("the seal", lambda: site.protected() and not site.status(site.primary()).get("spools_wait_for"))
    time.sleep(4)
    node, peer = site.primary(), kit.Peer()
    site.run(node, "mailbox list -a echo")
    items = kit.lines_of(site.run(node, "mailbox export -a echo", show=False))
    unsent = [each for each in items if each.get("reason") == "unsent"]
    kit.need("the unsent messages", lambda: unsent, 0)
    site.run(node, "mailbox feed -a echo --all")
    time.sleep(2)
    peers = {(each["peer_address"], each["peer_port"], each["local_port"]) for each in unsent}
    print(f"{len(unsent)} were listed as unsent, for {peers}; {len(peer.received)} reached the peer")
    return sorted(peer.received) != [b"message %d" % n for n in range(10)]


kit.main(script)
