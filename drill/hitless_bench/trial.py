"""One drill to be run, and how its report becomes a result."""

import json
import signal
import subprocess
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path

from hitless_drill.subjects.configuration import toml_text

from . import ROOT


@dataclass(frozen=True)
class Trial:
    section: str
    case: str
    subject: str
    workload: dict
    options: tuple = ()
    timeout_s: float = 90  # Beyond the workload's duration: for setting up, draining and judging.
    weighs_held: bool = False


def workload(name, **changes):
    """An acceptance workload, with some keys changed. Tables are merged."""
    document = tomllib.loads((ROOT / "workloads" / f"{name}.toml").read_text())
    for key, value in changes.items():
        document[key] = document.get(key, {}) | value if isinstance(value, dict) else value
    return document


def power_off(at_s, **rest):
    return {"at_s": at_s, "do": "power-off", "target": "primary", **rest}


def play(trial, drill, log):
    """`drill` is the command, less what depends on the trial. Returns the fields of the result."""
    with tempfile.TemporaryDirectory() as name, open(log, "w") as output:
        file, report, status = (Path(name) / each for each in (f"{trial.case}.toml", "report.json", "status.jsonl"))
        file.write_text(toml_text(trial.workload))
        limit_s = trial.workload.get("duration_s", 30) + trial.timeout_s
        command = ["timeout", "--foreground", limit_s, *drill, file, *trial.options, "--json", report]
        command += ["--status", status] if trial.weighs_held else []
        exit_status = subprocess.run(list(map(str, command)), stdout=output, stderr=output).returncode
        if exit_status in (-signal.SIGINT, 128 + signal.SIGINT):
            raise KeyboardInterrupt  # In this thread too, or the run would be recorded as a failure.
        verdict = {0: "pass", 2: "void"}.get(exit_status, "fail")
        if not report.exists():
            timed_out = exit_status == 124
            last_words = f"Not over after {limit_s:g} s." if timed_out else log.read_text().strip().split("\n")[-1]
            return {"verdict": verdict, "complaint": last_words}
        judged = json.loads(report.read_text())
        figures = _figures(judged) if "by_direction" in judged else {}
        if figures and trial.weighs_held:
            figures |= _held(judged, status)
    complaint = next(iter(judged["failures"]), None)
    return {"verdict": verdict, "complaint": complaint} | {name: _round(value) for name, value in figures.items()}


def _figures(report):
    inbound, outbound = both = [report["by_direction"][name] for name in ("inbound", "outbound")]
    return {
        "offered_per_s": report["messages"] / report["duration_s"],
        "carried_per_s": sum(each["carried_per_s"] for each in both),
        "p50_ms": report["p50_ms"],
        "inbound_p99_ms": inbound["p99_ms"],
        "outbound_p99_ms": outbound["p99_ms"],
        "stall_ms": report["max_stall_ms"],
        "cpu_us": report["cpu_us_per_message"],
        "rss_mb": report["peak_rss_mb"],
        "generator_late_ms": max(each["generator_lateness"]["p99_ms"] for each in both),
        "generator_busy": report["generator_cores_busy"],
        "wrong": sum(report[name] for name in ("lost", "duplicated", "reordered", "corrupted")),
        "restarts": report["restarts"],
        "false_takeovers": report["takeovers"] - len(report["takeover_ms"]),
        "takeover_ms": max(report["takeover_ms"], default=None),
        "redundant_s": max(report["redundant_s"], default=None),
        "quiet_p99_ms": max((each["beside_hot"]["p99_ms"] for each in both if "beside_hot" in each), default=None),
    }


def _held(report, status):
    """By the primary's own count, in the unit of the peak memory."""
    seconds = map(json.loads, status.read_text().splitlines())
    held_mb = {each["at_s"]: (each["inbound_bytes"] + each["outbound_bytes"]) / 2**20 for each in seconds}
    death_s = min((fault["at_s"] for fault in report["faults"] if fault["target"] == "primary"), default=0)
    last_s = max((at_s for at_s in held_mb if at_s < death_s), default=None)
    most_mb = max(held_mb.values(), default=0)
    return {"held_mb": held_mb.get(last_s), "most_held_mb": most_mb, "resent": report["gateway_retransmissions"]}


def _round(value):
    if not isinstance(value, float):
        return value
    return round(value) if value >= 100 or value.is_integer() else float(f"{value:.3g}")
