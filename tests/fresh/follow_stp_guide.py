"""Types the commands of the guide to `hitless exec` into fresh machines, and restarts the STP under an association.

    follow_stp_guide.py TREE
"""

import sys
import time
from pathlib import Path

import machines
from follow_documents import blocks, follow

_SAYS = "journalctl --unit osmo-stp --output cat | grep -q '{}'"
_UNTIL = 'timeout 10 sh -c "until {}; do sleep 0.1; done"'


def main(tree):
    with machines.booted(tree) as site:
        began = time.monotonic()
        follow(site, blocks("start/recipes.md", "osmo-stp under `hitless exec`"))
        print(f"Protected {time.monotonic() - began:.0f} s after the first command.")
        site["c"].run("apt-get install -y libusrsctp-examples")
        site["c"].run("systemd-run --unit asp sh -c 'sleep 600 | /usr/lib/usrsctp/client 192.0.2.1 2905 0 0 0'")
        site["a"].run(_UNTIL.format("hitless associations | grep -q 192.0.2.9"))
        before = site["a"].run("hitless associations --json | jq '.[].id'")
        site["a"].run("systemctl restart osmo-stp")
        site["b"].run(_UNTIL.format(_SAYS.format("inherits 1 associations")))
        assert site["a"].run("hitless associations --json | jq '.[].id'") == before


if __name__ == "__main__":
    main(Path(sys.argv[1]))
