"""A pair as `hitless init` writes it, its arbiter and usrsctp peers, for a script that is itself the application."""
import os
import subprocess
import sys
import tempfile
import threading

sys.dont_write_bytecode = True
ROOT, CONTROL = os.path.abspath(sys.argv[1]), "--control" in sys.argv
if os.getpid() != 1:
    with tempfile.TemporaryDirectory() as folder:
        inside = "timeout -s KILL 170 unshare --pid --mount --net --fork --kill-child --mount-proc".split()
        make = [
            "make",
            "-s",
            "-C",
            f"{ROOT}/tests/promises",
            f"PRODUCT={ROOT}",
            f"BIN={folder}/bin",
            f"{folder}/bin/peer",
        ]
        status = subprocess.call(make) or subprocess.call(
            [*inside, sys.executable, os.path.abspath(sys.argv[0]), ROOT, *sys.argv[2:]],
            cwd=folder,
            env=os.environ | dict(LD_LIBRARY_PATH=f"{ROOT}/build/lib"),
        )
        if keep := os.environ.get("KEEP_LOGS"):
            subprocess.call(f"mkdir -p {keep}; cp *.log {keep}", shell=True, cwd=folder)
        if "--logs" in sys.argv:
            subprocess.call("tail -n 60 *.log", shell=True, cwd=folder)
    sys.exit({0: 0, 77: 1}.get(status, 2))
sys.path[:0] = f"{ROOT}/tests/promises", f"{ROOT}/client/python"
import pathlib  # noqa: E402
import random  # noqa: E402
import hitless  # noqa: E402
import overlap  # noqa: E402
import rig  # noqa: E402
from faults.storm import OverlappingSteps  # noqa: E402
from scenarios.common import Scenario  # noqa: E402


def start(edit=lambda text: text, **fields):
    """Returns the site, and a function that plays steps as in tests/promises/faults."""
    scenario = Scenario([], **dict(peers=1, associations=0, churners=0, disk_mb=700) | fields)
    site = overlap.Site(scenario, dict(new=ROOT), f"{os.getcwd()}/bin", os.getcwd(), 1)
    site.make_network(), site.make_disks(), site.configure()
    for node in "ab":
        path = pathlib.Path(f"config/{node}/hitless.toml")
        path.write_text(edit(path.read_text()))
    for name in "arbiter", "a", "b":
        site.start(name)
    for node in site.boots:
        threading.Thread(target=site.watch, args=[node], daemon=True).start()
    assert site.wait(site.protected, 30)
    steps = OverlappingSteps(site, random.Random(1))

    def play(script):
        steps.look(), steps.mark(), steps.do(*map(str.strip, script.split(";")))
        assert not steps.entry.get("never"), steps.entry

    return site, play


def start_peer(site, number=1, associations=1, rate=100, profile="tuned", **more):
    name, raw = f"peer{number}", int(site.s.transport == "ip")
    site.tool(
        name,
        name,
        "peer",
        number=number,
        associations=associations,
        rate=rate,
        profile=profile,
        seed=1,
        raw=raw,
        **more,
    )


def records(site, name, kind):
    return [r for r in rig.read_records(f"{site.dir}/{name}.rec") if r[8] == kind]


def client(site, **options):
    return hitless.Client("check", [f"{site.run_dir(node)}/application.sock" for node in "ab"], pair="site", **options)


def verdict(is_broken):
    print("BUG" if is_broken else "right", flush=True)
    os._exit(77 if is_broken else 0)
