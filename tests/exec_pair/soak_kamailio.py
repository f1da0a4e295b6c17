"""Debian's Kamailio answers each request once, though it is ended while it holds a hundred.

No other test runs this, since it needs the packages kamailio and kamailio-sctp-modules. KAMAILIO_ROOT may name a folder
into which they were unpacked. Run it as soak_osmocom.py says.
"""

import os
import re
import signal
import time
from pathlib import Path

import hitless
import pytest
from lab import TIMEOUT_S, eventually
from test_out_of_reach import wrapped
from test_shapes import ENDS

ROOT = os.environ.get("KAMAILIO_ROOT", "")
LIBRARIES = f"{ROOT}/usr/lib/x86_64-linux-gnu/kamailio"
CONFIGURATION = f"""
log_stderror=yes
debug=0
enable_sctp=1
sctp_children=4
children=1
disable_tcp=yes
auto_aliases=no
async_workers=2
listen=sctp:192.0.2.1:%d
mpath="{LIBRARIES}/modules"
loadmodule "sctp.so"
loadmodule "tm.so"
loadmodule "sl.so"
loadmodule "async.so"
modparam("async", "ms_timer", 10)
request_route {{ async_ms_route("LATER", "200"); }}
route[LATER] {{ t_reply("200", "OK"); }}
"""
COUNT = 600


def options_request(port, number):
    lines = ["OPTIONS sip:a@192.0.2.1 SIP/2.0", f"Via: SIP/2.0/SCTP 192.0.2.10:{port};rport;branch=z9hG4bK{number}"]
    lines += ["From: <sip:b@b>;tag=1", "To: <sip:a@a>", f"Call-ID: {number}", "CSeq: 1 OPTIONS", "Content-Length: 0"]
    return "\r\n".join([*lines, "", ""]).encode()


def kill_a_worker(program, start_successor):
    """Its first process then ends the others."""
    first = program.child()
    os.kill(int(Path(f"/proc/{first}/task/{first}/children").read_text().split()[1]), signal.SIGKILL)
    program.wait(TIMEOUT_S)
    start_successor()


WAYS = {name: ENDS[name] for name in ("planned restart", "kill of the program", "kill of the sidecar", "power cut")}
WAYS["kill of a worker"] = kill_a_worker


@pytest.mark.parametrize("end", WAYS)
def test_each_held_request_is_answered_once(run, peer, port, aside, tmp_path, end):
    (tmp_path / "k.cfg").write_text(CONFIGURATION % port)
    command = f"{ROOT}/usr/sbin/kamailio -DD -E -f {tmp_path}/k.cfg -Y $(mktemp -d -p {tmp_path})"
    script = wrapped(tmp_path, f"LD_LIBRARY_PATH={LIBRARIES} exec {command}")

    def answered():
        return [int(re.search(rb"Call-ID: (\d+)", each)[1]) for each in peer.got() if each.startswith(b"SIP/2.0 200")]

    first, association = run(script, "--finished-by", "answer"), peer.connect(port, port)
    for number in range(COUNT):
        peer.send(association, options_request(port, number))
        time.sleep(0.002)
        number % 50 or peer.read_a_little()
    WAYS[end](first, lambda: run(script, "--finished-by", "answer"))
    peer.send(association, options_request(port, COUNT))
    eventually(lambda: COUNT in answered())
    time.sleep(1)  # for a straggler or a repeat to show
    assert (sorted(answered()), aside.payloads(), peer.of(hitless.Down)) == (list(range(COUNT + 1)), [], [])
    assert "waits for the pair" not in first.log()
