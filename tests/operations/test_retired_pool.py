"""A pool that has left the file gives up all that it held."""

import re

from rig import await_protection, eventually
from test_pools import CLOSED, PEERS, pool

__all__ = ["pool"]

APPLICATION = '[[application]]\nname = "{}"\nuser = "nobody"\n'


def replace_the_pool(gateway, application):
    text = re.sub(r"\[pool\.\w+\]\n(.+\n)*", APPLICATION.format(application), gateway.config.read_text())
    gateway.config.write_text(re.sub(r'pool = "\w+"', f'application = "{application}"', text))


def test_it_closes_its_peers_and_then_ends_on_both_machines(pool):
    gateways = pool.site.a, pool.site.b
    name = pool.ask()["pools"][0]["name"]
    pool.open_peers()
    for gateway in gateways:
        replace_the_pool(gateway, "successor")
        gateway.ask("reload")
    eventually(lambda: len(set(pool.events(CLOSED)["association"])) == PEERS)

    def connections(gateway):
        return sum(each["connections"] for each in gateway.status()["applications"] if each["name"] == name)

    eventually(lambda: sum(map(connections, gateways)) == 0)
    await_protection(*gateways)


def test_an_application_cannot_take_its_name_while_it_runs(pool):
    replace_the_pool(pool.site.a, pool.ask()["pools"][0]["name"])
    assert "another name" in pool.site.a.ask("reload", expect=1)["error"]
