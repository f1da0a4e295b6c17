"""A primary that was cut off for long flags the messages of which its absent mate has a copy."""

import json
import struct
import subprocess
import sys
import time

import pytest
from rig import BIN, await_protection, eventually

MESSAGES = 600
# It stays attached, and reads only once it is told to. By then its library holds as much as it has room for.
READER = """
import hitless, json, sys
options = dict(key_file="site/application/echo.key", receive_buffer=int(sys.argv[3]), worker=sys.argv[2] == "True")
with hitless.Client("echo", ["203.0.113.1", "203.0.113.2"], **options) as client:
    sys.stdin.readline()
    messages, others = [], []
    while len(messages) < int(sys.argv[1]):
        for event in client.receive():
            if isinstance(event, hitless.Message):
                messages.append((event.sequence, event.maybe_seen))
            else:
                others.append(type(event).__name__)
print(json.dumps([messages, others]))
"""


@pytest.mark.parametrize("is_worker, buffer", [(False, 65536), (True, 65536), (False, 0)])
def test_an_instance_that_was_attached_all_along_gets_them_flagged_and_stays_the_owner(make_site, is_worker, buffer):
    site = make_site(settings="cold_start_after_ms = 3000")
    site.start_arbiter()
    site.a.start()
    site.b.start()
    await_protection(site.a, site.b)
    command = ("env", f"PYTHONPATH={BIN.parent / 'lib'}", sys.executable, "-c", READER, MESSAGES, is_worker, buffer)
    reader = site.office.start(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    entries = (struct.pack("<qQIIIHBB", 0, number + 1, 0, 1000, 0, 0, 1, 0) for number in range(MESSAGES))
    (site.folder / "schedule").write_bytes(b"".join(entries))
    site.start_peer([2905], "--schedule", "schedule", "--association-max-retrans", 100)
    site.await_associations(1)
    print("start", time.monotonic_ns(), file=site.peer.stdin, flush=True)
    eventually(
        lambda: (mailbox := site.a.status()["applications"][0])["attached"] and mailbox["uncommitted"] > MESSAGES
    )

    site.b.kill()
    eventually(lambda: "Dropped the standby" in (site.folder / "log").read_text())
    site.arbiter.kill()
    site.arbiter.wait()
    eventually(lambda: " cut_off:" in (site.folder / "log").read_text())
    site.start_arbiter()
    eventually(lambda: site.a.status()["applications"][0]["attached"])
    time.sleep(0.5)  # Its library has read what the gateway has said since.
    messages, others = json.loads(reader.communicate("\n", timeout=20)[0])

    assert [number for number, _ in messages] == list(range(2, MESSAGES + 2))
    assert all(is_flagged for _, is_flagged in messages)
    assert others.count("Resumed") == 1 and not {"Deposed", "Lost"} & set(others)
