"""A fault that would show only at the next failure leaves the pair unprotected now, on both machines."""

import json
import shutil

from rig import OFFICE, Gateway, Host, await_protection, eventually

ETCD, ETCD_PEER = "http://127.0.0.1:2379", "http://127.0.0.1:2380"
ETCDCTL = "etcdctl --user root:secret"


def _await_verdict(gateways, words):
    for gateway in gateways:
        eventually(lambda: words in json.loads(gateway.get("/health")[1]).get("why_unprotected", ""), 20)


def test_a_full_etcd_leaves_the_pair_unprotected_until_it_has_room(folder):
    host = Host(folder)
    try:
        urls = ("--listen-client-urls", ETCD, "--advertise-client-urls", ETCD, "--listen-peer-urls", ETCD_PEER)
        urls += ("--initial-advertise-peer-urls", ETCD_PEER, "--initial-cluster", f"default={ETCD_PEER}")
        host.start("etcd", *urls, "--quota-backend-bytes", 4 << 20)
        eventually(lambda: host.run("etcdctl", "user", "add", "root:secret").returncode == 0, 30)
        host.shell("etcdctl auth enable")
        service, link, management = (f"127.1.{net}.1,127.1.{net}.2" for net in (1, 2, 3))
        host.ask("init", "east", "--service", service, "--link", link, "--management", management, "--etcd", ETCD)
        host.shell("ETCDCTL_USER=root:secret sh east/arbiter/add-user.sh")
        a, b = (Gateway(host, folder / "east" / n / "hitless.toml", m) for n, m in zip("ab", management.split(",")))
        a.start()
        b.start()
        await_protection(a, b)

        host.shell(f"for n in $(seq 100); do seq 100000 | {ETCDCTL} put filler || break; done")
        _await_verdict((a, b), "arbiter")
        eventually(lambda: a.status()["failsafe"], 20)

        revision = json.loads(host.shell(f"{ETCDCTL} get filler --keys-only -w json"))["header"]["revision"]
        host.shell(f"{ETCDCTL} compact --physical {revision}; {ETCDCTL} defrag; {ETCDCTL} alarm disarm")
        await_protection(a, b)
    finally:
        host.close()


def test_an_embedded_arbiter_that_cannot_write_leaves_the_pair_unprotected(site):
    site.office.shell(f"prlimit --pid {site.arbiter.pid} --fsize=1")
    _await_verdict((site.a, site.b), "arbiter")


def test_drain_does_not_leave_the_traffic_to_a_machine_whose_disk_has_failed(site):
    state = site.b.config.with_name("state")
    shutil.move(state, site.folder / "away")
    _await_verdict((site.a, site.b), "the standby's disk")
    assert "the standby's disk" in site.a.ask("drain", expect=1)["error"]
    shutil.move(site.folder / "away", state)
    await_protection(site.a, site.b)

    site.a.host.shell(f"prlimit --pid {site.a.process.pid} --fsize=1:unlimited")
    _await_verdict((site.a, site.b), "the primary's disk")
    assert "the primary's disk" in site.b.ask("drain", expect=1)["error"]
    assert site.a.ask("drain")["switched_over"]


def test_drain_sees_the_primarys_disk_behind_another_trouble(site):
    site.a.host.shell(f"prlimit --pid {site.a.process.pid} --fsize=1:unlimited")
    _await_verdict((site.a, site.b), "the primary's disk")
    site.b.host.shell(f"ip route add blackhole {OFFICE}")
    _await_verdict((site.a,), "the standby cannot reach the arbiter")
    eventually(lambda: "the primary's disk" in site.b.ask("drain", expect=1)["error"], 20)
