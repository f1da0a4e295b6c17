import json
import sys

from places import *


def test_the_same_script_of_calls_gives_the_same_results_as_on_linux(linux, run):
    script = [sys.executable, "-B", str(HERE / "script.py")]
    peer = [GUEST, GUEST6, str(CONTROL_PORT)]
    native = linux.start([*script, GUEST_OTHER, GUEST_OTHER6, *peer, "10000"])
    ours = json.loads(run(*script, GATEWAY, GATEWAY6, *peer, "20000").communicate(timeout=6 * TIMEOUT_S)[0])
    status, output = linux.finish(native)
    assert status == 0, output
    theirs = json.loads(output)

    assert [line for lines in theirs.values() for line in lines if line.startswith("failed")] == []
    assert sum(map(len, theirs.values())) > 250
    differences = [
        f"{scene}: on Linux {on_linux}; here {here}"
        for scene in theirs
        for on_linux, here in zip(theirs[scene] + ["the end"], ours[scene] + ["the end"])
        if on_linux != here
    ]
    assert not differences, "\n".join(differences)
