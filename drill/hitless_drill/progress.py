"""What the drill shows while it runs: each event as it happens, and a line of figures each second."""

import itertools
import sys
import time

from .players.tally import Tally
from .waiting import sleep_until

_BAR = 20


class Progress:
    def __init__(self):
        self.origin_ns = None
        self._colour = sys.stdout.isatty()
        self._last = None

    def say(self, sentence):
        print(sentence, flush=True)

    def announce(self, event, at_ns):
        line = f"{self._clock(at_ns, 3)}  >> {event}"
        self.say(f"\033[1m{line}\033[0m" if self._colour else line)

    async def follow(self, drills):
        """Shows the drills' figures, added up, until it is cancelled."""
        workload = drills[0].setting.workload
        offered = (workload.traffic.inbound_per_s + workload.traffic.outbound_per_s) * len(drills)
        for second in itertools.count(0, 1 if workload.duration_s <= 300 else 30):
            await sleep_until(self.origin_ns + second * 1e9)
            total = Tally(*map(sum, zip(*(drill.tally() for drill in drills))))
            self._show(total, offered, _roles(drills))

    def _show(self, tally, offered_per_s, roles):
        """The bar is what is being delivered, in both directions, against what the workload offers."""
        now = time.time_ns()
        if self._last:
            then, before = self._last
            inbound = max(0, tally.inbound_received - before.inbound_received) * 1e9 / (now - then)
            outbound = max(0, tally.outbound_received - before.outbound_received) * 1e9 / (now - then)
            filled = min(_BAR, round(_BAR * (inbound + outbound) / (offered_per_s or 1)))
            bar = "#" * filled + "." * (_BAR - filled)
            figures = f"in {inbound:7,.0f}/s  out {outbound:7,.0f}/s  waiting {tally.waiting:7,}  up {tally.up:,}"
            self.say(f"{self._clock(now, 0)}  {bar}  {figures}  {roles}".rstrip())
        self._last = now, tally

    def _clock(self, at_ns, digits):
        if self.origin_ns is None:
            return time.strftime(" %H:%M:%S", time.localtime(at_ns / 1e9))
        return f"{(at_ns - self.origin_ns) / 1e9:7.{digits}f} s"


def _roles(drills):
    if len(drills) == 1:
        return drills[0].subject.roles()
    return f"{sum(drill.subject.is_in('redundant') for drill in drills)} pairs redundant"
