#!/usr/bin/python3
"""Runs a drill of long troubles beside a real Prometheus, and checks that the right alerts fire and then end.

Every query of the dashboard must also be accepted, and find data.

    sudo tests/monitoring/watch_alerts.py build/bin

It takes six minutes, because the rules are used as shipped. So `make test` leaves it out.
"""

import contextlib
import json
import math
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import yaml

import shipped

_MUST_FIRE_AND_END = {
    "HitlessNodeDown",
    "HitlessUnprotected",
    "HitlessMateNetworkDown",
    "HitlessArbiterUnreachable",
}
_MUST_FIRE = _MUST_FIRE_AND_END | {"HitlessTakeover", "HitlessApplicationDetached", "HitlessApplicationBehind"}
_MUST_FIRE |= {"HitlessExposedAssociations"}  # Steering is plain, and the gateway is not told the peers' timers.
_MAY_FIRE = {"HitlessLoopStalls"}  # That depends on what else the machine is doing.


def _descendants(process):
    for children in Path(f"/proc/{process}/task").glob("*/children"):
        for child in children.read_text().split():
            yield child
            yield from _descendants(child)


def _management_network(drill):
    """The network namespace of the drill's application, held open so that it outlasts that process."""
    while drill.poll() is None:
        with contextlib.suppress(OSError):
            for process in _descendants(drill.pid):
                if Path(f"/proc/{process}/exe").resolve().name == "hitless-drill-application":
                    return open(f"/proc/{process}/ns/net")
        time.sleep(0.2)
    sys.exit("The drill ended before its application started.")


class Prometheus(subprocess.Popen):
    def __init__(self, folder, network):
        configuration = yaml.safe_load((shipped.FOLDER / "prometheus.yml").read_text())
        configuration["rule_files"] = [str(shipped.FOLDER / "alerts.yml")]
        configuration["scrape_configs"][0]["static_configs"] = [{"targets": ["10.3.0.1:7412", "10.3.0.2:7412"]}]
        (folder / "prometheus.yml").write_text(yaml.safe_dump(configuration))
        self._enter = ["nsenter", f"--net={Path('/proc/self').resolve()}/fd/{network.fileno()}"]
        options = [f"--config.file={folder}/prometheus.yml", f"--storage.tsdb.path={folder}", "--log.level=error"]
        super().__init__([*self._enter, "prometheus", *options])

    def firing(self):
        return {sample["metric"]["alertname"] for sample in self._query("instant", 'ALERTS{alertstate="firing"}')}

    def draws_a_line(self, query):
        """Whether a panel that shows the last ten minutes would have a number to draw."""
        lines = self._query("range", query, f"--start={time.time() - 600}", "--step=5s")
        return any(math.isfinite(float(value)) for line in lines for _, value in line["values"])

    def _query(self, kind, query, *options):
        """Nothing, if Prometheus refuses the query or is not up yet."""
        command = ["promtool", "query", kind, "-o", "json", *options, "http://127.0.0.1:9090", query]
        return json.loads(subprocess.run(self._enter + command, capture_output=True, text=True).stdout or "[]")


def _watch(drill, prometheus):
    """Returns the alerts that fired, and those that still did at the end."""
    began, fired, firing = time.monotonic(), set(), set()
    while drill.poll() is None:
        before, firing = firing, prometheus.firing()
        for alert in sorted(before ^ firing):
            print(f"{time.monotonic() - began:6.1f} s  {alert} {'fires' if alert in firing else 'ends'}", flush=True)
        fired |= firing
        time.sleep(1)
    return fired, firing


def main(programs):
    with contextlib.ExitStack() as running:
        folder = Path(running.enter_context(tempfile.TemporaryDirectory()))
        drill = subprocess.Popen([programs / "hitless-drill", Path(__file__).with_name("troubles.toml")])
        running.enter_context(drill)
        running.callback(drill.terminate)
        network = running.enter_context(_management_network(drill))
        prometheus = running.enter_context(Prometheus(folder, network))
        running.callback(prometheus.terminate)
        fired, firing = _watch(drill, prometheus)
        queries = [target["expr"] for target in shipped.dashboard_targets()]
        blank = [query for query in queries if not prometheus.draws_a_line(query)]

    failures = [f"{alert} did not fire." for alert in _MUST_FIRE - fired]
    failures += [f"{alert} fired for no reason." for alert in fired - _MUST_FIRE - _MAY_FIRE]
    failures += [f"{alert} outlasted its trouble." for alert in firing & _MUST_FIRE_AND_END]
    failures += [f"The dashboard draws nothing for {query}" for query in blank]
    failures += ["The drill failed."] if drill.returncode else []
    print(
        "\n".join(failures) or f"The right alerts fired, and all {len(queries)} of the dashboard's queries found data."
    )
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])) if len(sys.argv) == 2 else __doc__)
