"""The messages that are set aside for one application."""

import json
import subprocess

from lab import BIN, TIMEOUT_S, eventually


def hitless(*words, **more):
    command = [BIN / "hitless", *words]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, timeout=TIMEOUT_S, **more).stdout


class Aside:
    def __init__(self, application, configuration, file):
        self._options, self.file = ["-a", application, "--config", configuration], file

    def command(self, *arguments, **more):
        return hitless("mailbox", *arguments, *self._options, **more)

    def feed_on_successor(self, port, *which):
        """The peer has dialled again from another port, so its association must be named."""
        listed = json.loads(hitless("associations", "--json", "--config", self._options[-1]))
        successor = max(each["id"] for each in listed if each["local_port"] == port)
        return self.command("feed", "--association", str(successor), *which)

    def on_file(self):
        return hitless("exec", "aside", "--aside", self.file)

    def items(self):
        return [json.loads(line) for line in self.command("export").splitlines()]

    def payloads(self, reason=None):
        return [bytes.fromhex(each["payload"]) for each in self.items() if reason in (None, each["reason"])]

    def retained(self):
        lines = self.command("export", "--retained").splitlines()
        return [bytes.fromhex(json.loads(line)["payload"]) for line in lines]

    def await_payloads(self, count, reason=None):
        eventually(lambda: len(self.payloads(reason)) >= count)
        return self.payloads(reason)
