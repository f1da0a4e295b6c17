"""Debian's osmo-stp, freeDiameterd and Kamailio behind the proxy, unchanged and unwrapped, on Linux's SCTP.

    servers.py BIN [FOLDER_TO_KEEP]

Two guests run all three, and a third has their peers. Numbered messages cross all three pools while the primary loses
power, while it hands its role over, while the servers at work are killed, and while their peers are moved by force.
"""

import asyncio
import json
import re
import sys
import time
from pathlib import Path

import relays
from hitless_drill.errors import DrillFailed
from hitless_drill.faults.injector import Injector
from hitless_drill.progress import Progress
from hitless_drill.setting import Setting
from hitless_drill.site import sandbox
from hitless_drill.site.topology import Topology
from hitless_drill.subjects.arbiters import ARBITERS
from hitless_drill.subjects.pair import Pair
from hitless_drill.waiting import require
from hitless_drill.workload import schema
from hitless_drill.workload.workload import Fault, Workload

HERE = Path(__file__).resolve().parent
PORTS = {"stp": 2905, "dra": 3868, "sip": 5060}
WAYS = {"stp": ("there", "back"), "dra": ("back",), "sip": ("back",)}
PROMISED_STALL_S = 3


def write_files(setting, backends):
    """The servers are told of the pair's two addresses, and of nothing else about it."""
    folder, templates = setting.folder, HERE.parent / "exec"
    pair = "\n  remote-ip ".join(setting.network.addresses_of("a", "b"))
    stp = (templates / "osmo-stp.cfg").read_text().format(peer=pair, port=2905, left=3905, right=4905, spare=5905)
    (folder / "stp.cfg").write_text(stp)
    relays.make_diameter_files(folder)
    for address in backends:
        places = {"gateway": address, "peer": address, "folder": folder, "port": 3868, "left": 4868}
        (folder / f"{address}.diameter").write_text((templates / "freeDiameter.conf").read_text().format(**places))
        (folder / f"{address}.kamailio").write_text((HERE / "kamailio.cfg").read_text().format(address=address))


class Site:
    def __init__(self, setting):
        self.setting, self.arbiter = setting, ARBITERS["embedded"](setting)
        self.topology = Topology(setting, peer_count=3, arbiter=self.arbiter.host)
        self.pair = Pair(setting, self.topology, Progress().announce, self.arbiter)
        self.injector = Injector(self.pair, peers=[])
        self.clients = relays.Guest(setting, self.topology.peers[0], HERE / "clients.py")
        self.backends = [
            relays.Guest(setting, host, HERE / "backend.py", setting.folder, index=index)
            for index, host in enumerate(self.topology.peers[1:], 1)
        ]
        self.judged = {name: 0 for name in PORTS}

    async def bring_up(self):
        addresses = [each.address for each in self.backends]
        write_files(self.setting, addresses)
        for host, guest in zip(self.topology.peers, [self.clients, *self.backends]):
            host.start(guest)
        pools = {name: {"backends": [f"{each}:{port}" for each in addresses]} for name, port in PORTS.items()}
        pools["stp"]["balance"] = "together"
        listeners = [{"port": port, "transport": "ip", "pool": name} for name, port in PORTS.items()]
        self.pair.install({"application": [], "listener": listeners, "pool": pools})
        await self.arbiter.bring_up()
        await self.pair.start_gateways()
        await self.await_backends(relaying=2)
        await require(lambda: self.clients.events["booted"], self.topology.programs, "The clients did not start", 120)
        await self.clients.order("open")

    async def command(self, *words):
        host = self.pair.holder("primary")
        command = self.setting.hitless(), *words, "--config", self.pair.configurations[host.name]
        status, output = await asyncio.to_thread(host.run, *command)
        if status != 0:
            raise DrillFailed(f"`hitless {' '.join(words)}` ended with status {status}: {output}")
        return output

    async def pools(self):
        return {each["name"]: each for each in json.loads(await self.command("backends", "--json"))["pools"]}

    async def await_backends(self, relaying):
        def relay():
            return sum(len(each.events["relaying"]) for each in self.backends) >= relaying

        await require(relay, self.topology.programs, "freeDiameterd did not start", 120)
        give_up = time.monotonic() + 60
        while any(one["health"] != "healthy" for pool in (await self.pools()).values() for one in pool["backends"]):
            if time.monotonic() > give_up:
                raise DrillFailed(f"Some backend is not healthy:\n{await self.command('backends')}")
            await asyncio.sleep(0.1)

    async def listed(self, pool):
        """The numbers of the messages that the operator is shown."""
        lines = map(json.loads, (await self.command("mailbox", "export", "-a", pool)).splitlines())
        payloads = [bytes.fromhex(each["payload"]) for each in lines if "payload" in each]
        if pool == "sip":
            return {int(re.search(rb"Call-ID: (\d+)", each)[1]) for each in payloads}
        return {int.from_bytes(each[-4:] if pool == "stp" else each[16:20], "big") for each in payloads}

    async def under_traffic(self, fault):
        """Returns the clients' report, once the last message has crossed each pool."""

        async def await_arrival(newest):
            for _ in range(20 * 2 * PROMISED_STALL_S):
                await asyncio.sleep(0.05)
                now = (await self.clients.order("report"))["relays"]
                if all(max(now[name][way], default=-1) >= newest[name] for name in now for way in WAYS[name]):
                    return
            last = {name: (each["back"][-1:], each["surprises"]) for name, each in now.items()}
            raise DrillFailed(f"Messages no longer cross every pool. Of {newest}, the last were {last}.")

        await self.clients.order("start")
        await asyncio.sleep(0.5)
        await fault()
        await await_arrival(
            {name: each["sent"] + 25 for name, each in (await self.clients.order("report"))["relays"].items()}
        )
        await self.clients.order("stop")
        await await_arrival(
            {name: each["sent"] - 1 for name, each in (await self.clients.order("report"))["relays"].items()}
        )
        await asyncio.sleep(0.3)  # For a straggler or a repeat to show.
        return (await self.clients.order("report"))["relays"]

    async def judge(self, name, report, moves):
        """`moves` is how often the peers have lost their backend so far."""
        first, self.judged[name] = self.judged[name], report["sent"]
        listed = await self.listed(name)
        for way in WAYS[name]:
            missing = set(range(first, report["sent"])) - set(report[way])
            print(f"  {name}, {way}: {len(missing)} missing, {len(listed)} listed, worst {report['worst_s']:.3f} s")
            if len(set(report[way])) != len(report[way]):
                yield "Messages came twice."
            if name == "stp" and report[way] != sorted(report[way]):
                yield "Messages came out of order."
            if missing - listed or (missing and name == "dra"):
                yield f"Messages were lost: {sorted(missing)}, and of those not listed: {sorted(missing - listed)}."
        if listed and (not moves or name == "dra"):
            yield "Messages are listed without a cause."
        if report["worst_s"] > PROMISED_STALL_S:
            yield f"A message took {report['worst_s']:.1f} s."
        if report["dials"] != 1 + moves if name == "sip" else report["surprises"]:
            yield f"A peer saw what it should not have: {report['surprises']}, {report.get('dials')} dials."


async def play(setting):
    site = Site(setting)
    await site.bring_up()

    async def strike(**fault):
        await site.pair.calm(0.3)
        await site.injector.strike([schema.read(Fault, fault)])
        await site.pair.calm(0.3)

    async def at_work():
        return {
            name: max(pool["backends"], key=lambda each: each["peers"]) for name, pool in (await site.pools()).items()
        }

    async def kill():
        addresses = {each["addresses"][0] for each in (await at_work()).values()}
        (guest,) = [each for each in site.backends if each.address in addresses]
        await guest.order("kill")
        await asyncio.sleep(1)
        if not (await site.pools())["dra"]["requests_repeated"]:
            raise DrillFailed("No open request was repeated.")
        await guest.order("start")
        await site.await_backends(relaying=3)

    async def empty():
        for pool, backend in (await at_work()).items():
            await site.command("backends", "drain", "--force", "--pool", pool, backend["name"])

    failures = []
    for title, fault, moves in (
        ("power cut", lambda: strike(do="power-off", target="primary", for_s=0.5), 0),
        ("switchover", lambda: strike(do="switchover"), 0),
        ("kill", kill, 1),
        ("forced drain", empty, 2),
    ):
        print(f"{title}:")
        for name, report in (await site.under_traffic(fault)).items():
            failures += [f"{name}, {title}: {complaint}" async for complaint in site.judge(name, report, moves)]
    if site.pair.history[-1]["record"]["epoch"] < site.pair.history[0]["record"]["epoch"] + 2:
        failures.append("The primary did not change twice.")
    return [crash for program in site.topology.programs for crash in program.crashes] + site.pair.failures + failures


def run(inside, tools, folder):
    peers = {"count": 3, "stack": "linux", "transport": "ip"}
    workload = schema.read(Workload, {"peers": peers, "network": {"adoption": True, "link_fallback": True}})
    try:
        failures = asyncio.run(play(Setting(workload, inside, folder, tools, gateways=tools)))
    except DrillFailed as error:
        failures = [str(error)]
    print("\n".join(failures) or "passed")
    return 1 if failures else 0


if __name__ == "__main__":
    kept = Path(sys.argv[2]).resolve() if sys.argv[2:] else sandbox.SCRATCH / "records"
    sys.exit(sandbox.run_inside(lambda inside: run(inside, Path(sys.argv[1]).resolve(), kept)))
