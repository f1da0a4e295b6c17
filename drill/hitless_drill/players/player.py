"""A program that plays a schedule: a reference peer, or the application. reference-peer/README.md has its commands."""

import collections
import json
import time

from ..site.program import Program


class Player(Program):
    talks = True

    def __init__(self, name, command, log):
        super().__init__(name, command, log)
        self.status = collections.Counter()
        self.status_asked_ns = 0  # When the question was put that `status` answers.
        self.ready = False
        self._asking_since_ns = None
        self._orders = {}

    def start(self):
        self.ready = False
        self._asking_since_ns = None
        self.status = collections.Counter()
        super().start()

    def order(self, topic, command):
        """Gives a command that stands until the next on its topic, and is given again to each new life.

        A command may be a function, if it depends on when it is given.
        """
        self._orders[topic] = command
        if self.ready:
            self._give(command)

    def has_order(self, command):
        return command in self._orders.values()

    def ask_status(self):
        if self.running and self.ready and self._asking_since_ns is None:  # One at a time: it may be frozen.
            self._asking_since_ns = time.time_ns()
            self.tell("status")

    def on_line(self, line):
        if line == "ready":
            self.on_ready()
        elif line.startswith("{") and self._asking_since_ns:
            self.status = collections.Counter(json.loads(line))
            self.status_asked_ns, self._asking_since_ns = self._asking_since_ns, None
        else:  # A guest has one stream for answers and errors.
            with open(self.log, "a") as log:
                print(line, file=log)

    def on_ready(self):
        self.ready = True
        for command in self._orders.values():
            self._give(command)

    def begin(self, origin_ns):
        self.order("start", f"start {origin_ns}")

    def ask_to_stop(self):
        self.tell("quit")

    def _give(self, command):
        self.tell(command() if callable(command) else command)
