"""When each fault of a workload strikes."""

import asyncio
import itertools
import time

from .blow import Blow
from .waiting import sleep_until, until


async def play(faults, subject, injector, origin_ns, end_ns):
    """Returns when every fault has struck and, if it ends, has ended; or has waited in vain until the load's end."""
    by_time = itertools.groupby(sorted(faults, key=lambda fault: fault.at_s), key=lambda fault: fault.at_s)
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
