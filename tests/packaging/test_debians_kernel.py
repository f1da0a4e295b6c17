"""The fence loads on Debian 12's own kernel with what the unit grants. Without CAP_PERFMON its verifier is strict."""

import os
import re
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
LOAD_FENCE = Path(os.environ["HITLESS_BIN"]).parent / "test-bin" / "load-fence"

SCRIPT = """
for module in sch_ingress cls_bpf; do busybox insmod /usr/lib/uml/modules/$(uname -r)/kernel/net/sched/$module.ko; done
cd {program.parent}
setpriv --no-new-privs --bounding-set={granted} ./{program.name}
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="the guest needs root")
def test_the_fence_loads_with_the_capabilities_of_the_unit():
    unit = (ROOT / "packaging/debian/hitless.service").read_text()
    capabilities = re.search("^AmbientCapabilities=(.*)", unit, re.M)[1].lower().replace("cap_", "+").split()
    script = SCRIPT.format(program=LOAD_FENCE, granted=",".join(["-all", *capabilities]))
    guest = subprocess.run(
        [ROOT / "tools/guest.sh", "", "", "sh", "-ec", script],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=120,
    )
    assert guest.stdout.split() == ["attached"], guest.stdout + guest.stderr
