"""Real gateways and arbiters for a test. A suite derives its site from this, and adds settings and faults."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

BIN = Path(os.environ["HITLESS_BIN"])


def eventually(condition, timeout_s, pause_s=0.01):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline, "it did not happen in time"
        time.sleep(pause_s)
    return result


def is_redundant(status):
    """Version 2.0.1 calls that protected."""
    return status.get("redundant", status.get("protected"))


def add_to_loopback(*addresses):
    commands = ["link set lo up", *(f"address add {each}/32 dev lo" for each in addresses)]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Site:
    """Processes by name, which run in one folder. `arbiter` is the embedded arbiter, and any other has NAME.toml."""

    timeout_s = 30
    arbiter_options = ()
    keeps_logs = True  # in NAME.log. Otherwise they go to the test's own output.

    def __init__(self, folder):
        self.folder = Path(folder)
        self.processes = {}
        self.prefix = {}  # by name: the words that its command begins with
        self._run_dirs = {}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(*self.processes)

    def configure(self, name, settings, *, node, state_dir, run_dir):
        self._run_dirs[name] = self.folder / run_dir
        own = f'node = "{node}"\nstate_dir = "{state_dir}"\nrun_dir = "{run_dir}"\n'
        (self.folder / f"{name}.toml").write_text(own + settings)

    def start(self, *names, program=BIN / "hitless"):
        for name in names:
            words = ["arbiter", *self.arbiter_options] if name == "arbiter" else ["run", self.folder / f"{name}.toml"]
            command = [*self.prefix.get(name, ()), program, *words]
            with open(self.folder / f"{name}.log" if self.keeps_logs else os.devnull, "a") as log:
                output = log if self.keeps_logs else None
                self.processes[name] = subprocess.Popen(command, cwd=self.folder, stdout=output, stderr=output)

    def kill(self, *names, number=signal.SIGKILL):
        """Returns how each has ended."""
        for name in names:
            self.processes[name].send_signal(number)
        return [self.processes[name].wait(self.timeout_s) for name in names]

    def run(self, name, *words, **options):
        command = [BIN / "hitless", *words, "--config", f"{name}.toml"]
        return subprocess.run(command, cwd=self.folder, text=True, timeout=self.timeout_s, **options)

    def command(self, name, *words):
        """What it prints, whether or not it fails."""
        return self.run(name, *words, capture_output=True).stdout

    def ask(self, name, *words):
        return json.loads(self.command(name, *words, "--json") or "{}")

    def status(self, name):
        return self.ask(name, "status")

    def find_primary(self, names):
        return next((name for name in names if self.status(name).get("role") == "primary"), None)

    def are_redundant(self, names):
        return all(is_redundant(self.status(name)) for name in names)

    def endpoint(self, name):
        return self._run_dirs[name] / "application.sock"

    def log(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")
