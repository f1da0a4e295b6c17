"""The messages that are set aside for one application."""

import json
import subprocess

from lab import BIN, TIMEOUT_S, eventually


def hitless(*words, **more):
    command = [BIN / "hitless", *words]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, timeout=TIMEOUT_S, **more).stdout


class Aside:
    is_partly_spooled = False  # Then an export prints the rest, and fails.

    def __init__(self, application, configuration, file):
        self._options, self.file = ["-a", application, "--config", configuration], file
        self.application = application

    def command(self, *arguments, **more):
        """A change of roles, which a busy machine may cause, refuses a command. No other failure is tried again."""

        def attempt():
            changes = self._role_changes()
            try:
                return [hitless("mailbox", *arguments, *self._options, **{**more, "stderr": subprocess.PIPE})]
            except subprocess.CalledProcessError as error:
                print(error.stderr)
                if "is not the primary" not in error.stderr:
                    raise
                eventually(lambda: self._role_changes() > changes)

        return eventually(attempt)[0]

    def feed_on_successor(self, port, *which):
        """The peer has dialled again from another port, so its association must be named."""
        listed = json.loads(hitless("associations", "--json", "--config", self._options[-1]))
        successor = max(each["id"] for each in listed if each["local_port"] == port)
        return self.command("feed", "--association", str(successor), *which)

    def status(self):
        command = [BIN / "hitless", "status", "--json", "--config", self._options[-1]]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=TIMEOUT_S).stdout

    def has_consumed_the_end_of(self, port, peer_port):
        listed = json.loads(hitless("associations", "--json", "--config", self._options[-1]))
        if any((each["local_port"], each["peer_port"]) == (port, peer_port) for each in listed):
            return False
        applications = json.loads(self.status())["applications"]
        return next(each["uncommitted"] for each in applications if each["name"] == self.application) == 0

    def on_file(self):
        return hitless("exec", "aside", "--aside", self.file)

    def items(self):
        return self._exported("--set-aside")

    def in_doubt(self):
        return [bytes.fromhex(each["payload"]) for each in self._exported()[1:]]

    def window(self):
        return self._exported("--retained")[0]

    def _exported(self, *options):
        try:
            lines = self.command("export", *options)
        except subprocess.CalledProcessError as error:
            assert self.is_partly_spooled and "is in the spools" in error.stderr, error.stderr
            lines = error.stdout
        return [json.loads(line) for line in lines.splitlines()]

    def _role_changes(self):
        return sum(log.read_bytes().count(b"role_changed") for log in self.file.parent.glob("?.log"))

    def payloads(self, reason=None):
        return [bytes.fromhex(each["payload"]) for each in self.items() if reason in (None, each["reason"])]

    def retained(self):
        return [bytes.fromhex(each["payload"]) for each in self._exported("--retained")[1:]]

    def await_payloads(self, count, reason=None):
        eventually(lambda: len(self.payloads(reason)) >= count)
        return self.payloads(reason)
