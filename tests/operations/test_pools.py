"""A pool of backends, from `hitless init` to `hitless backends`, with usrsctp at both ends."""

import json
import re
import subprocess
import time

import numpy as np
import pytest
from hitless_drill.workload.schedule import ENTRY, SEND
from rig import OFFICE, PEER, await_protection, eventually

ONE, TWO, THREE = (f"192.0.2.{number}:2905" for number in (11, 12, 13))
PEERS = 6
RECORD = np.dtype([("time_ns", "<i8"), *ENTRY.descr])
SENT, RECEIVED, UP, CLOSED, LOST, DIAL_FAILED = 16, 20, 33, 35, 36, 37


class Pool:
    """Each backend echoes, and knows the peers only by their source ports."""

    def __init__(self, site):
        self.site, self.hosts, self.backends = site, {}, {}
        lines = (f"{index} 2905 {10000 + index} 192.0.2.1,192.0.2.2 listen\n" for index in range(PEERS))
        (site.folder / "backends").write_text("".join(lines))

    def start(self, backend):
        address = backend.split(":")[0]
        if backend not in self.hosts:
            self.hosts[backend] = self.site._add_host(f"h{address[-2:]}", address)
        command = f"hitless-peer --address {address} --udp-port 9899 --associations backends --record {address} --echo"
        self.backends[backend] = self.hosts[backend].start(*command.split(), stdin=subprocess.PIPE)

    def ask(self, *words, expect=0):
        return self.site.a.host.ask("backends", *words, "--config", self.site.a.config, expect=expect)

    def show(self, column):
        return {each["name"]: each[column] for each in self.ask()["pools"][0]["backends"]}

    def tell_peer(self, command):
        print(command, file=self.site.peer.stdin, flush=True)

    def open_peers(self):
        """Each has a message every 5 ms for a minute."""
        entries = np.zeros(12000 * PEERS, ENTRY)
        entries["id"], entries["association"] = np.divmod(np.arange(len(entries)), PEERS)
        entries["due_ns"], entries["size"], entries["kind"] = entries["id"] * 5_000_000, 100, SEND
        entries.tofile(self.site.folder / "schedule")
        self.site.start_peer([2905] * PEERS, "--schedule", "schedule")
        eventually(lambda: sum(self.show("peers").values()) == PEERS)
        self.tell_peer(f"start {time.time_ns()}")

    def events(self, kind):
        record = np.fromfile(self.site.folder / "record", RECORD)
        return record[record["kind"] == kind]

    def assert_echoed(self, associations):
        """All that has been sent so far comes back once, and in order."""
        for index in associations:
            sent = eventually(lambda: [each["id"] for each in self.events(SENT) if each["association"] == index])

            def echoes():
                return [each["id"] for each in self.events(RECEIVED) if each["association"] == index][: len(sent)]

            eventually(lambda: len(echoes()) == len(sent))
            assert echoes() == sent


def _start_pool(make_site, steering):
    site = make_site(steering=steering, name_arbiter=lambda _: f"--arbiter {OFFICE}:7413 --backends {ONE},{TWO}")
    pool = Pool(site)
    pool.start(ONE), pool.start(TWO)
    site.start_arbiter()
    site.a.start(), site.b.start()
    await_protection(site.a, site.b)
    eventually(lambda: set(pool.show("health").values()) == {"healthy"})
    return pool


@pytest.fixture
def pool(make_site):
    return _start_pool(make_site, "adoption")


def test_a_drain_waits_for_its_peers_and_outlasts_a_takeover(pool):
    site = pool.site
    assert not (site.folder / "site/application").exists()
    pool.open_peers()
    assert pool.show("peers") == {ONE: 3, TWO: 3}
    assert "still has 3" in pool.ask("drain", ONE, "--timeout", "0.3", expect=1)["error"]
    site.a.kill()
    site.a.start()
    await_protection(site.a, site.b)
    assert pool.show("mode") == {ONE: "draining", TWO: "serving"}
    pool.assert_echoed(range(PEERS))
    assert (len(pool.events(UP)), len(pool.events(CLOSED)), len(pool.events(LOST))) == (PEERS, 0, 0)
    metrics = "".join(each.get("/metrics")[1] for each in (site.a, site.b))
    assert re.findall(rf'^hitless_backend_serving.*backend="{ONE}".* (\d)$', metrics, re.MULTILINE) == ["0"]

    pool.tell_peer("close")
    pool.ask("drain", ONE)
    eventually(lambda: len(pool.events(CLOSED)) == PEERS)
    pool.tell_peer("open")
    eventually(lambda: pool.show("peers") == {ONE: 0, TWO: PEERS})
    pool.ask("resume", ONE)
    pool.tell_peer("abort")
    eventually(lambda: pool.show("peers") == {ONE: 0, TWO: 0})
    pool.tell_peer("open")
    eventually(lambda: pool.show("peers") == {ONE: 0, TWO: PEERS})  # Each is back at the one that it had.


def test_a_backend_is_added_and_another_removed_under_load(pool):
    pool.open_peers()
    assert "`service` address" in pool.ask("add", "192.0.2.2:2905", expect=1)["error"]
    assert "has that address and port" in pool.ask("add", ONE, "--name", "again", expect=1)["error"]
    assert "no backend named" in pool.ask("remove", THREE, expect=1)["error"]
    pool.start(THREE)
    pool.ask("add", THREE, "--name", "big", "--weight", "5")
    eventually(lambda: pool.show("health")["big"] == "healthy")
    pool.ask("remove", ONE)  # Their protocol cannot be replayed, so its peers are shut down, and dial again.
    eventually(lambda: pool.show("peers") == {ONE: 0, TWO: 3, "big": 3})
    moved = set(pool.events(CLOSED)["association"])
    assert (len(moved), len(pool.events(LOST))) == (3, 0)
    pool.assert_echoed(set(range(PEERS)) - moved)

    for gateway in pool.site.a, pool.site.b:
        gateway.config.write_text(gateway.config.read_text().replace(f'"{ONE}",', ""))
        assert "pool" in gateway.ask("reload")["changed"]
    eventually(lambda: pool.show("configured") == {TWO: True, "big": False})
    await_protection(pool.site.a, pool.site.b)


def test_a_backend_is_not_held_to_the_limit_of_one_peer(pool):
    for gateway in pool.site.a, pool.site.b:
        gateway.append(
            f"[limits]\npeer_max_associations = 1\n[peer.switch]\naddresses = ['{PEER}']\nmax_associations = 9"
        )
        gateway.ask("reload")
    pool.open_peers()
    pool.assert_echoed(range(PEERS))


def test_a_reload_refuses_a_pool_that_would_take_an_applications_associations(make_site):
    site = make_site()
    site.start_arbiter()
    site.a.start(), site.b.start()
    await_protection(site.a, site.b)
    site.start_peer([2905])
    eventually(lambda: site.a.ask("associations"))
    for gateway in site.a, site.b:
        text = re.sub(
            r"\[\[application\]\]\n.*\n.*\n", f'[pool.echo]\nbackends = ["{ONE}"]\n', gateway.config.read_text()
        )
        gateway.config.write_text(text.replace('application = "echo"', 'pool = "echo"'))
        assert "Give the pool another name" in gateway.ask("reload", expect=1)["error"]


def test_a_pool_that_one_machine_has_begun_is_added_on_the_other(pool):
    site = pool.site
    pool.start(THREE)
    primary, standby = sorted((site.a, site.b), key=lambda each: each.status()["role"])
    for gateway in primary, standby:
        gateway.append(f'[pool.more]\nbackends = ["{THREE}"]')
        gateway.append('[[listener]]\nport = 2906\ntransport = "udp"\npool = "more"')

    def added():
        return next((each for each in primary.status()["pools"] if each["name"] == "more"), {})

    primary.ask("reload")
    eventually(lambda: added().get("accepts"))
    site.start_peer([2906])
    eventually(lambda: added()["peers"] == 1)
    standby.ask("reload")
    await_protection(site.a, site.b)


def test_a_takeover_by_a_machine_that_lacks_a_new_pool_closes_none_of_its_peers(pool):
    site = pool.site
    pool.open_peers()
    primary, standby = sorted((site.a, site.b), key=lambda each: each.status()["role"])
    with_pool = standby.config.read_text()
    standby.config.write_text(with_pool.replace("servers", "former"))
    standby.kill()
    standby.start()
    eventually(lambda: standby.status().get("role") == "standby")
    primary.kill()
    eventually(lambda: standby.status()["role"] == "primary")
    time.sleep(1)  # It looks for pools to wind up five times in that time.
    standby.config.write_text(with_pool)
    standby.ask("reload")
    pool.assert_echoed(range(PEERS))
    assert len(pool.events(CLOSED)) == 0


def test_a_pool_that_leaves_the_files_by_restarts_closes_its_peers_and_frees_its_mailbox(pool):
    site = pool.site
    pool.open_peers()
    for gateway in sorted((site.a, site.b), key=lambda each: each.status()["role"] == "primary"):
        gateway.config.write_text(gateway.config.read_text().replace("servers", "renamed"))
        gateway.process.terminate()
        assert gateway.process.wait() == 0
        gateway.start()
        eventually(lambda: gateway.status().get("role") == "standby")
    eventually(lambda: len(pool.events(CLOSED)) == PEERS)

    def is_left_behind():
        former = [each for each in site.a.status()["applications"] if each["name"] == "servers"]
        return any(each["table_entries"] or each["checkpoint_size"] or each["attached"] for each in former)

    eventually(lambda: not is_left_behind())


def test_with_no_backend_peers_are_closed_and_refused_and_their_messages_listed(pool):
    site = pool.site
    pool.open_peers()
    pool.assert_echoed(range(PEERS))
    pool.ask("drain", TWO, "--force")
    eventually(lambda: pool.show("peers")[ONE] == PEERS)
    assert "No other backend" in pool.ask("remove", ONE, expect=1)["error"]
    pool.backends[ONE].kill()
    eventually(lambda: pool.show("health")[ONE] == "silent")
    eventually(lambda: pool.show("peers")[ONE] == 0 and len(pool.events(DIAL_FAILED)) >= PEERS)
    assert "REFUSES" in site.a.text("status") and site.a.ask("status", expect=4)
    assert len(pool.events(LOST)) == 0

    def name(each):
        return int(each["association"]), int(each["id"])

    def missing():
        export = site.a.host.run("hitless", "mailbox", "export", "-a", "servers", "--config", site.a.config).stdout
        items = [each for each in map(json.loads, export.splitlines()) if "payload" in each]
        assert {each["peer_address"] for each in items} == {PEER}
        listed = {
            (each["peer_port"] - 10000, int.from_bytes(bytes.fromhex(each["payload"])[:8], "little")) for each in items
        }
        return set(map(name, pool.events(SENT))) - set(map(name, pool.events(RECEIVED))) - listed

    eventually(lambda: not missing())
    pool.start(ONE)
    eventually(lambda: pool.show("peers")[ONE] == PEERS)


def test_an_export_fails_while_messages_wait_for_room_in_the_list(pool):
    site = pool.site
    for gateway in site.a, site.b:
        gateway.append("[limits]\nreceive_memory = 4194304")
        gateway.ask("reload")
    pool.open_peers()
    for backend in pool.backends.values():
        backend.kill()
    eventually(lambda: "pool_list_full" in (site.folder / "log").read_text(), 30)
    export = site.a.host.run("hitless", "mailbox", "export", "-a", "servers", "--config", site.a.config)
    assert export.returncode == 1 and json.loads(export.stdout.splitlines()[0])["whole"] is False


def test_a_primary_that_reaches_only_its_backends_gives_way(make_site):
    pool = _start_pool(make_site, "plain")
    site = pool.site
    pool.open_peers()
    await_protection(site.a, site.b)
    primary, standby = sorted((site.a, site.b), key=lambda each: each.status()["role"])
    primary.host.shell(f"ip route add blackhole {PEER}")
    eventually(lambda: standby.status()["role"] == "primary")
