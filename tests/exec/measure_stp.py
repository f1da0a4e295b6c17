"""The highest rate at which osmo-stp relays M3UA: under `hitless exec`, and in a guest on Linux's own SCTP.

    PYTHONPATH=drill measure_stp.py BIN exec|guest

Two ASPs keep a window of messages crossing it in both directions, and check their order. They run under `hitless exec`
too, at a gateway of their own, since no other SCTP here is fast enough. No test runs this.
"""

import asyncio
import os
import select
import struct
import sys
import time
from pathlib import Path

import sockets

HERE = Path(__file__).resolve().parent
PORT, SIZE, SECONDS, WINDOWS = 2905, 250, 3, (1, 64, 256, 1024, 4096)


def open_asp(stp, point_code):
    while True:
        asp = sockets.Socket()
        asp.raw.bind(("0.0.0.0", PORT + 1000 * point_code))
        if asp.raw.connect_ex((stp, PORT)) == 0:
            break
        asp.close()
        time.sleep(0.2)
    for request, answer in ((struct.pack("!BxHI", 1, 0x0301, 8), 0x0304), (struct.pack("!BxHI", 1, 0x0401, 8), 0x0403)):
        asp.send(request, protocol=3)
        while struct.unpack_from("!H", asp.raw.recv(4096), 2)[0] != answer:
            pass
    asp.set(sockets.DEFAULT_SNDINFO, "=HHIIi", 1, 0, 3 << 24, 0, 0)
    return asp


def generate(stp):
    asps = {point_code: open_asp(stp, point_code) for point_code in (1, 2)}
    for asp in asps.values():
        while asp.readiness(select.POLLIN, 0.2):
            asp.raw.recv(4096)
    size = SIZE // 4 * 4
    heads = {code: struct.pack("!BxHIHHIIBxxx", 1, 0x0101, size, 0x0210, size - 8, code, 3 - code, 5) for code in asps}
    sent, arrived, padding = {1: 0, 2: 0}, {1: 0, 2: 0}, bytes(size - 32)
    for window in WINDOWS:
        start, before = time.monotonic(), sum(arrived.values())
        while (running := time.monotonic() < start + SECONDS) or sent != arrived:
            for code, asp in asps.items():
                while running and sent[code] - arrived[code] < window:
                    asp.raw.send(heads[code] + b"#mrk" + sent[code].to_bytes(4, "big") + padding)
                    sent[code] += 1
            for code, asp in asps.items():
                for _ in range(min(sent[3 - code] - arrived[3 - code], max(window // 4, 1))):
                    message = asp.raw.recv(4096)
                    assert struct.unpack_from("!I", message, message.index(b"#mrk") + 4)[0] == arrived[3 - code]
                    arrived[3 - code] += 1
        rate = (sum(arrived.values()) - before) / (time.monotonic() - start)
        print(f"window {window} each way: {rate:,.0f} messages/s relayed", flush=True)
    print("done", flush=True)


async def measure(setting, where):
    arbiter = ARBITERS["embedded"](setting)
    topology = Topology(setting, peer_count=1, arbiter=arbiter.host)
    pair = Pair(setting, topology, lambda *_: None, arbiter)
    permit = {"permit": [{"application": configuration.APPLICATION, "transport": "ip"}]}
    pair.install(permit)
    await arbiter.bring_up()
    await pair.start_gateways()
    (far,), (far_address,), near_address = topology.peers, setting.network.peer(0, 1), setting.network.service["a"]
    stp_address, asps_address = (near_address, far_address) if where == "exec" else (far_address, near_address)
    path = setting.path("osmo-stp.cfg")
    ports = {"port": PORT, "left": PORT + 1000, "right": PORT + 2000, "spare": PORT + 3000}
    path.write_text((HERE / "osmo-stp.cfg").read_text().format(peer=asps_address, **ports))
    stp, asps = ["osmo-stp", "-c", path], [sys.executable, "-B", __file__, "generate", stp_address]

    near = UnderExec(
        setting, pair, topology.application, configuration.APPLICATION, stp if where == "exec" else asps, False
    )
    topology.application.start(near)
    if where == "guest":
        cable = [far.port("peers").interface, setting.network.with_prefix(far_address)]
        one_core = ["taskset", "-c", max(os.sched_getaffinity(0))]
        far.start(Program("guest", [*one_core, HERE.parents[1] / "tools/guest.sh", *cable, *stp], setting.log("guest")))
        log = near.log
    else:
        own = {"pair": "asps", "node": "a", "key_file": configuration.key_file(setting, "pair"), **permit}
        own |= {"state_dir": setting.scratch("asps"), "run_dir": setting.scratch("asps")}
        own |= {"nodes": {"a": {"service": f"{far_address}/16", "management": "127.0.0.1"}}}
        own |= {"application": [{"name": configuration.APPLICATION}]}
        setting.path("asps.toml").write_text(configuration.toml_text(own))
        far.start(Program("gateway", [setting.hitless(), "run", setting.path("asps.toml")], setting.log("gateway")))
        options = ["-a", configuration.APPLICATION, "--pair", "asps"]
        options += ["-g", setting.scratch("asps") / "application.sock"]
        log = setting.log("asps")
        far.start(Program("ASPs", [setting.hitless(), "exec", *options, "--", *asps], log))
    await until(lambda: "done" in log.read_text() or "Error" in log.read_text(), 120)
    print(log.read_text())


def measure_inside(inside, tools, where):
    peers = {"count": 1, "stack": "linux" if where == "guest" else "usrsctp", "transport": "ip"}
    setting = Setting(
        schema.read(Workload, {"peers": peers}), inside, sandbox.SCRATCH / "records", tools, gateways=tools
    )
    asyncio.run(measure(setting, where))
    return 0


if __name__ == "__main__" and sys.argv[1] == "generate":
    generate(sys.argv[2])
elif __name__ == "__main__":
    from hitless_drill.waiting import until
    from relays import *

    sys.exit(sandbox.run_inside(lambda inside: measure_inside(inside, Path(sys.argv[1]).resolve(), sys.argv[2])))
