"""The service that keeps local users from bird's port while no gateway runs."""

import signal
import sys
from typing import Any

from rig import OFFICE, eventually

ROUTED = f"--service 10.9.0.1,10.9.0.2 --router {OFFICE},{OFFICE} --local-as 65010 --router-as 65000"

# Says whether it could open a session with what stands for bird.
SQUATTER = """
import socket
bird = socket.create_server(("127.0.0.1", 7414))
try:
    socket.create_connection(("127.0.0.1", 7414), 0.3)
    print("connected")
except OSError:
    print("kept out")
"""


def test_a_flush_does_not_remove_the_guard(make_site: Any) -> None:
    site = make_site(steering="adoption", peers=ROUTED)
    host = site.a.host
    assert host.run(sys.executable, "-c", SQUATTER).stdout == "connected\n"
    guard = host.start("env", "NOTIFY_SOCKET=@manager", "hitless", "bird", "--guard", site.a.config)
    eventually(lambda: "hitless_held" in host.shell("nft list tables"))
    guard.send_signal(signal.SIGSTOP)  # So it puts nothing back.
    host.shell("nft flush ruleset")
    assert host.run(sys.executable, "-c", SQUATTER).stdout == "kept out\n"
    guard.kill()
