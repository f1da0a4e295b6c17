"""Waiting for a moment or a condition."""

import asyncio
import time

from .errors import DrillFailed, TimedOut

_POLL_S = 0.002


async def sleep_until(time_ns):
    await asyncio.sleep((time_ns - time.time_ns()) / 1e9)


async def until(condition, timeout_s):
    """Returns whether the condition came true in time."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() >= deadline:
            return False
        await asyncio.sleep(_POLL_S)
    return True


async def require(condition, programs, complaint, timeout_s=30):
    """Ends the run unless the condition comes true in time, and before any of the programs dies."""
    reached = await until(lambda: condition() or any(program.crashes for program in programs), timeout_s)
    for program in programs:
        if program.crashes:
            raise DrillFailed(program.crashes[0])
    if not reached:
        raise TimedOut(f"{complaint} within {timeout_s:.0f} s.")
