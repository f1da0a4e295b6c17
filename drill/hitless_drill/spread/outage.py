"""The loss of a site, by the clock.

Nobody can pull a hundred plugs within one heartbeat. So each machine of the site falls silent by a rule in its own
firewall, and its servers are killed just afterwards. The operator may then cut the real power at leisure.
"""

import contextlib
import time
from collections.abc import Iterator

from ..site import linux
from .plan import Plan

_ARBITER_PORTS = "2379-2400, 7413"
_KILL_AFTER_S = 0.01  # Of the silence, so that no FIN or RST escapes.


@contextlib.contextmanager
def firewall(plan: Plan, address: str) -> Iterator[None]:
    """The rules touch only the drill's ports, so the operator can still log in."""
    table = f"ip hitless-drill-{address}"
    first, last = plan.gateway_ports[0], plan.gateway_ports[-1]
    # A gateway that manages its own addresses has such a rule too. The field is the port that the message quotes.
    rules = [f"icmp type destination-unreachable @th,240,16 {first}-{last} drop"]
    if address in plan.outage.machines:
        begin, end = (round(plan.start + seconds) for seconds in (plan.outage.at_s, plan.outage.end_s))
        ports = f"{{ {_ARBITER_PORTS}, {first}-{last} }}"
        dark = f"meta time >= {begin} meta time < {end} meta l4proto {{ tcp, udp }}"
        rules += [f"{dark} th {port} {ports} drop" for port in ("sport", "dport")]
    lines = [f"add table {table}", f"flush table {table}"]
    for hook in ("input", "output"):
        lines.append(f"add chain {table} {hook} {{ type filter hook {hook} priority 0; }}")
        lines += [f"add rule {table} {hook} {rule}" for rule in rules]
    linux.run("nft", "--file", "-", lines=lines)
    try:
        yield
    finally:
        linux.run("nft", f"delete table {table}")


def is_ahead(plan: Plan) -> bool:
    """If not, this machine has been given its command again after a real loss of power."""
    return time.time_ns() < plan.time_ns(plan.outage.at_s)


async def until_dark(plan: Plan) -> None:
    await plan.until(plan.outage.at_s + _KILL_AFTER_S)
