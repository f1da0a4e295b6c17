"""Gateways whose work is spread over threads at any load, and a peer that floods the application."""

from .common import Scenario, either

SIDE_BY_SIDE = "threads = 4\nalways_parallel = true"
# Each of these is also run so, with "-shards" after its name.
ALSO_WITH_SHARDS = """adoption plain shadowing twins workers relays flood large large-little-memory wraps holding
    multihomed hostile block spool resume at-once rated""".split()

SCENARIOS = {
    # With the pulses this is the rated load. Sixty peers lose and regain an address four times,
    # each long enough for a notice.
    **{
        f"addresses-on-{count}": Scenario(
            ["lose_address; pulses 27; unspoil; pulses 12"] * 4,
            seconds=0,
            multihomed="planes",
            process=f"threads = {count}\nalways_parallel = true",
            peers=60,
            associations=2040,
            rate=10000,
            size=250,
            churners=0,
            big=True,
        )
        for count in (2, 4)
    },
    "hung-shards": Scenario(
        either("hang * pool 1", "hang * pool 1", "hang * pool 1"),
        seconds=0,
        process=SIDE_BY_SIDE,
        gap=(0.5, 0.5),
    ),
    # The other peers' messages overtake the flood, also while a standby rejoins and before both machines die.
    "flood": Scenario(
        [
            f"flood 15; read 2000; wait 0.2-0.6; {fault}; wait 0.2-0.6; read"
            for fault in (
                "power primary",
                "switchover 2",
                "kill standby; until protected; look; kill primary",
                "pause standby 0.3; until protected; look; power primary",
                "kill_application",
                "may_stall; crash primary standby; start primary standby",
                "double; off primary standby; on primary; on standby",
            )
        ],
        seconds=0,
        application="remote twins",
        receive_buffer=1 << 17,
        profiles=("quick", "stock"),
        churners=0,
        rate=2000,
        gap=(0.5, 0.5),
        quiet=8,
    ),
}
