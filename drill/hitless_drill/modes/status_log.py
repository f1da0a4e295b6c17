"""What the primary says of itself during a run. It is for people and benchmarks; the judge never sees it."""

import asyncio
import itertools
import json

from ..waiting import sleep_until

_ADMIN_PORT = 7412


async def keep(drill, origin_ns, path):
    """Writes a line for each second in which the primary answers, until it is cancelled."""
    if path is None:
        return
    with open(path, "w", buffering=1) as file:
        for second in itertools.count():
            await sleep_until(origin_ns + second * 1e9)
            host = drill.subject.holder("primary")
            url = f"http://{drill.setting.management(host.name)}:{_ADMIN_PORT}/status"
            failed, text = await asyncio.to_thread(host.run, "curl", "-sf", "--noproxy", "*", "--max-time", "0.5", url)
            if not failed:
                print(json.dumps({"at_s": second} | json.loads(text)), file=file)
