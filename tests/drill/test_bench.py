"""The benchmark's bookkeeping, on made-up results, and once on a real drill."""

import os
import subprocess
from pathlib import Path

import pytest

from hitless_bench.report import tables, targets
from hitless_bench.result import Origin, Result, parse, to_terse
from hitless_bench.sections import SECTIONS, search
from hitless_bench.store import Store

ORIGIN = Origin("abc", 32)


def result(section, case, run=1, verdict="pass", origin=ORIGIN, **figures):
    return Result(origin, section, case, "pair", run, 7, verdict, **{"stall_ms": 300} | figures)


def verdict_on_takeover(*results):
    summary = targets.summary({section: [] for section in SECTIONS} | {"failover": results})
    return next(line for line in summary.splitlines() if line.startswith("| takeover")).split("|")[-2].strip()


@pytest.mark.parametrize("stride", [1, 4])
def test_the_search_finds_any_limit_from_any_start(stride):
    for limit in range(-1, 12):
        for start in range(12):
            assert search.highest(lambda at: at <= limit, 12, start, stride) == limit


def test_both_printed_forms_are_read_back_from_among_other_output():
    results = [result("cost", "direct", cpu_us=8.5), result("hot", "10000", verdict="void", held_mb=0)]
    assert parse(f"0,1,cut off\n{to_terse(results)}\nDone.\n{results[0].to_json()}") == [*results, results[0]]


def test_merging_twice_adds_nothing_and_only_the_last_origin_is_shown(tmp_path):
    old, new = result("cost", "direct", origin=Origin("old", 32)), result("cost", "direct")
    for each in (old, new, old):
        Store(tmp_path).add(each)
    assert Store(tmp_path).find() == [old, new]
    assert Store(tmp_path).latest("cost") == [new]


def test_a_target_is_judged_by_its_worst_run():
    fast = result("failover", "plain", takeover_ms=20)
    assert verdict_on_takeover(fast) == "aim reached"
    assert verdict_on_takeover(fast, fast._replace(run=2, takeover_ms=90)) == "reached"
    assert verdict_on_takeover(fast, fast._replace(run=2, takeover_ms=110)) == "**missed**"
    assert verdict_on_takeover(fast, fast._replace(run=2, verdict="fail")) == "**missed**"


def test_a_stall_is_the_worst_of_its_runs_and_stands_out_if_it_breaks_the_promise():
    runs = [result("stalls", "linux-bare-plain", run, stall_ms=stall) for run, stall in enumerate((62_000, 900))]
    assert "| linux | `bare` | **62,000** | – | – |" in tables.stalls(runs)


def test_a_second_call_goes_on_where_the_first_stopped(tmp_path):
    command = [Path(os.environ["HITLESS_BIN"]) / "hitless-bench", "run", "hot", "--subjects", "pair", "--limit", "1"]
    for _ in range(2):
        subprocess.run([*command, "--scale", "0.02", "--commit", "abc", "--results", tmp_path], check=True)
    first, second = Store(tmp_path).find()
    assert (first.case, second.case) == ("10000", "25000")
    assert first.wrong == 0 and first.quiet_p99_ms > 0
    assert first.carried_per_s == pytest.approx(0.02 * 24_000, rel=0.3)
