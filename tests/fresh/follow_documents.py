"""Types the documents' commands into fresh machines, and checks what the documents say of them.

    follow_documents.py TREE
"""

import json
import re
import sys
import time
from pathlib import Path

import machines

_DOCS = Path(__file__).resolve().parents[2] / "docs"
_UNTIL_PROTECTED = "hitless wait"
_READ_EMBEDDED = "journalctl --unit hitless-arbiter --output cat | grep ^{ | tail -n 1 | jq .record"
_READ_ETCD = "etcdctl --user root:$(cat etcd-root.password) get --print-value-only /hitless/pairs/site-1/record"


def blocks(document, heading):
    """The blocks of commands under a heading, each with the names of the machines that it is for."""
    section = (_DOCS / document).read_text().split(f"# {heading}\n")[1].split("\n##")[0]
    found = re.findall(r"^```sh\n# on (.*?)\n(.*?)^```", section, re.MULTILINE | re.DOTALL)
    assert found, f"{document} has no commands under {heading}"
    return [(re.split(", | and ", names), script) for names, script in found]


def follow(site, some_blocks):
    for names, script in some_blocks:
        for name in names:
            print(f"\n--- on {name}\n{script}---\n{site[name].run(script)[-2000:]}", flush=True)


def lacks(gateway):
    """The first thing that the gateway should have and has not, or None."""
    process = "$(systemctl show --property MainPID --value hitless)"
    needs = {
        "its role": "hitless wait --timeout 5",
        "a user of its own": f"[ $(stat --format %U /proc/{process}) = hitless ]",
        "its fence": "hitless status --json | jq --exit-status .fence",
        "real-time priority": "hitless status --json | jq --exit-status .loop.realtime",
        "its code in memory": f"awk '/VmLck/ {{exit $2 <= 8192}}' /proc/{process}/status",
    }
    return next(
        (need for need, test in needs.items() if "yes" not in gateway.run(f"({test}) >&2 && echo yes || :")), None
    )


def check_privileges(standby):
    """The unit's capabilities are enough, and each is needed."""
    assert not lacks(standby), lacks(standby)
    folder = "/run/systemd/system/hitless.service.d"
    restart = "systemctl daemon-reload; systemctl restart hitless"
    for capability in standby.run("systemctl show --property CapabilityBoundingSet --value hitless").upper().split():
        without = f"[Service]\nCapabilityBoundingSet=~{capability}\nAmbientCapabilities=~{capability}"
        standby.run(f"mkdir -p {folder}; echo '{without}' >{folder}/without.conf")
        print(standby.run(f"{restart} || journalctl --unit hitless --output cat --lines 5"))  # It may refuse to start.
        lack = lacks(standby)
        assert lack, f"the gateway does not need {capability}"
        print(f"Without {capability} the gateway lacks {lack}.")
    standby.run(f"rm -r {folder}; {restart}; {_UNTIL_PROTECTED}")

    for unit, most in {"hitless": 25, "hitless-arbiter": 15}.items():
        exposure = standby.run(f"systemd-analyze security --offline=true --threshold={most} {unit}.service")
        print(exposure.splitlines()[-1])


def check_restore(site, restore, read_record):
    """After the restore the arbiter has another identity, and the same lineage is protected again under it."""

    def record():
        site["a"].run(_UNTIL_PROTECTED)
        return json.loads(site["c"].run(read_record))

    site["a"].run("hitless switchover")  # So that any copy is out of date.
    before = record()
    follow(site, restore)
    give_up = time.monotonic() + 60
    while (after := record())["arbiter"] == before["arbiter"]:
        assert time.monotonic() < give_up, "the arbiter has kept its identity"
    assert (after["lineage"], after["primary"]) == (before["lineage"], before["primary"]), (before, after)
    site["a"].run("hitless switchover")


def main(tree):
    with machines.booted(tree) as site:
        began = time.monotonic()
        for heading in ("1. Install", "2. Configure", "3. Start"):
            follow(site, blocks("start/deployment.md", heading))
        print(f"Protected {time.monotonic() - began:.0f} s after the first command.")
        check_privileges(site["b"])
        follow(site, blocks("start/deployment.md", "4. Try it"))
        assert "takeover" in site["a"].run("hitless history")
        for heading in ("Monitoring", "Upgrading"):
            follow(site, blocks("start/deployment.md", heading))
        check_restore(site, blocks("operating/runbook.md", "The embedded arbiter"), _READ_EMBEDDED)

        follow(site, blocks("start/deployment.md", "With etcd"))
        back_up, *restore = blocks("operating/runbook.md", "etcd")
        follow(site, [back_up])
        check_restore(site, restore, _READ_ETCD)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
