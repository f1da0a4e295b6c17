"""A fault aimed at a particular host, and what it does for as long as it lasts."""

import math
from dataclasses import dataclass, field

from ..site.addresses import EVERY_MACHINE
from ..site.host import Host
from ..workload.workload import Fault

_NOTICE_NS = 1_300_000_000  # One poll of the arbiter and its timeout. Less than the calm in a soak or an upgrade.


@dataclass(eq=False)
class Blow:
    fault: Fault
    host: Host | None = None
    rules: list = field(default_factory=list)  # For the switch's filter.
    kills: list = field(default_factory=list)  # Programs.
    cuts_power: bool = False
    freezes: bool = False
    begin_ns: int | None = None
    end_ns: int | None = None
    spare_waits: bool = False  # An idle spare could take the host's place.
    replaced_ns: int | None = None  # When one did.

    def __str__(self):
        where = f" ({self.host.name})" if self.host and self.host.name != self.fault.target else ""
        return f"{self.fault}{where}"

    def hinders_switchover_at(self, time_ns):
        """Whether it struck the pair or its arbiter, and had not ended by then. The pair needs a moment to notice."""
        hits_pair = self.fault.do == "cut-link" or (self.host and self.host.name in (*EVERY_MACHINE, "arbiter"))
        harmless = self.fault.do == "switchover" or (self.fault.do, self.fault.target) == ("kill", "application")
        return hits_pair and not harmless and (self.replaced_ns or self.end_ns or math.inf) > time_ns - _NOTICE_NS

    def describe(self):
        return {
            "do": self.fault.do,
            "target": self.fault.target,
            "host": self.host and self.host.name,
            "begin_ns": self.begin_ns,
            "end_ns": self.end_ns,
            "spare_waits": self.spare_waits,
            "replaced_ns": self.replaced_ns,
        }
