"""--upgrade-from: half a rolling upgrade under load, the way back, and then a whole one.

Each build follows the other, and leads it. There is no way back once both machines have run the new build.
"""

import time

from ..workload.workload import Fault

_RESTART_STANDBY = Fault(do="kill", target="standby", for_s=0.1)
_SWITCHOVER = Fault(do="switchover")
_CALM_S = 2  # For the peers to find the path that has come back.


async def play(drill):
    pair = drill.subject
    new, old = drill.setting.hitless(), drill.setting.hitless(old=True)
    # Each step restarts the standby with that build, or else is a switchover.
    for build in (new, None, old, None, old, new, None, new, None):
        if not await pair.calm(_CALM_S):
            return
        if build:
            standby = pair.holder("standby").name
            pair.servers[standby].command[0] = str(build)
            pair.announce(f"{standby} changes to {build}", time.time_ns())
        await drill.injector.strike([_RESTART_STANDBY if build else _SWITCHOVER])
    if await pair.calm(_CALM_S) and time.time_ns() > drill.load_end_ns:
        pair.failures.append("The load ended before the upgrade did: the workload must be longer.")
