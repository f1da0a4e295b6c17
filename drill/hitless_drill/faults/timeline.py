"""When each fault of a workload strikes."""

import asyncio
import itertools
import operator
import time

from ..waiting import sleep_until, until
from .blow import Blow

_AT = operator.attrgetter("at_s")


async def play(drill):
    """Returns when every fault has struck and, if it ends, has ended; or has waited in vain until the load's end."""
    subject, injector, origin_ns, end_ns = drill.subject, drill.injector, drill.origin_ns, drill.load_end_ns
    by_time = itertools.groupby(sorted(drill.setting.workload.fault, key=_AT), key=_AT)
    turn = asyncio.Lock()

    async def play_group(at_s, group):
        await sleep_until(origin_ns + at_s * 1e9)
        if any(fault.when != "now" for fault in group):
            # Held groups take turns, or all that wait for the same state would strike together.
            async with turn:
                reached = await until(
                    lambda: all(subject.is_in(fault.when) for fault in group), (end_ns - time.time_ns()) / 1e9
                )
            if not reached:
                injector.blows += map(Blow, group)
                return
        await injector.strike(group)

    await asyncio.gather(*(play_group(at_s, list(group)) for at_s, group in by_time))
