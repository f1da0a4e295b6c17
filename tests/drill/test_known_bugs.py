"""Bugs that show only by chance, or in minutes. They need root and five idle cores.

`make slow-tests` runs them. An open one may pass, but may fail only in its own way.
"""

import os
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]

pytestmark = pytest.mark.skipif("HITLESS_SLOW_TESTS" not in os.environ, reason="it is slow")


def known(bug, *values, shows="stall x"):
    return pytest.param(*values, marks=pytest.mark.xfail(reason=f"journal/bug-{bug}.md", shows=shows))


def mended(*values):
    return pytest.param(*values)


def check(command, **options):
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True, **options)
    assert done.returncode == 0, done.stdout


@pytest.mark.parametrize(
    "workload, seed",
    [
        mended("flood", 1),
        known("unconfirmed-survivor", "unconfirmed-survivor", 2, shows="ABORT"),
        mended("close-on-a-lost-network", 1),
        mended("large-messages", 1),
    ],
)
def test_drill_passes(workload, seed):
    drill = Path(os.environ["HITLESS_BIN"]) / "hitless-drill"
    check([drill, ROOT / f"tests/drills/known-bugs/{workload}.toml", "--seed", str(seed)])


@pytest.mark.parametrize(
    "scenario, seed",
    [
        known("load-costs-the-standby", "overload", 1),
        known("burst-passes-for-a-fault", "rated-holding", 173105),
        known("factory-timers-without-adoption", "factory-timers", 81407),
        known("exec-catches-up-slowly", "exec-hot", 4),
        known("exec-catches-up-slowly", "exec-hurried", 2),
        known("probation-leaves-a-hole", "lone-disk", 81408, shows="in_sacked_lost"),
        known("closes-that-meet-a-dead-path", "holding", 3101, shows="abort_from_peer x"),
        mended("slow-handshakes", 2),
        known("choked-link-stalls-the-peers", "choked-link", 1),
        mended("slowed-link", 1),
        mended("close-plain", 173105),
        mended("cuts-twins", 831),
        mended("late-spare", 1),
        mended("lossy-port", 4711),
        mended("narrow-way", 1),
        mended("plain", 71103),
        mended("slow-handshakes", 1),
        mended("threads", 192401),
        mended("twins", 1),
        mended("two-networks", 3103),
    ],
)
def test_promises_are_kept(scenario, seed, tmp_path):
    check([ROOT / "tests/promises/run.py", ROOT, tmp_path, scenario, "--seed", str(seed)])


@pytest.mark.parametrize(
    "workload, disk, runs",
    [
        known("late-samples-lengthen-the-timeout", "factory-timers", "uneven_syncs", 100, shows=" waited "),
        mended("held-down", "slow_syncs", 40),
    ],
)
def test_drill_bears_slow_syncs(workload, disk, runs, tmp_path):
    library = tmp_path / f"{disk}.so"
    check(["c++", "-shared", "-fPIC", "-o", library, ROOT / f"tests/drills/known-bugs/{disk}.cc"])
    drill = [Path(os.environ["HITLESS_BIN"]) / "hitless-drill", ROOT / f"tests/drills/{workload}.toml"]
    for _ in range(runs):
        check(drill, env={**os.environ, "LD_PRELOAD": str(library)})


def simulate(kind, seed):
    simulator = Path(os.environ["HITLESS_BIN"]) / "hitless-sim"
    as_it_was_found = "--settings", "varied", "--mid-upgrade"
    check([simulator, "--class", kind, *as_it_was_found, "--seed", str(seed), "--seeds", "1"])


@pytest.mark.parametrize("seed", [mended(3978)])
def test_surges_keep_the_three_seconds(seed):
    simulate("surges", seed)


@pytest.mark.parametrize("seed", [mended(1930001551)])
def test_former_store_begins_no_lineage_beside_a_later_one(seed):
    simulate("resets", seed)


@pytest.mark.parametrize("seed", [mended(2703302763)])
def test_deaf_standby_takes_no_role_just_after_the_only_handshake(seed):
    simulate("cuts", seed)
