"""Peers that bear no change of our address: DATA keeps to that of the handshake, and a listener may have no other."""

import signal
import time
from contextlib import closing

import pytest
from far_peer import FarPeer, cut_power
from networks import UNSHARED_DISK, chain, start_site
from rig import eventually

FOLDERS_IN = UNSHARED_DISK
_COUNTS_DATA_FROM_B = chain("forward", 0, "ip saddr 192.0.2.2 sctp chunk data exists counter")
_COUNTS_ALL_FROM_B = chain("forward", 0, "ip saddr 192.0.2.2 sctp sport 2905 counter")


def counted(site):
    return int(site.router.shell("nft list table ip forward").split("packets ")[1].split()[0])


def strike(site, fault):
    if fault == "crash":
        cut_power(site, "a")
    elif fault == "switchover":
        site.a.ask("switchover")
    else:
        site.a.process.send_signal(signal.SIGSTOP)
        eventually(lambda: site.b.status()["role"] == "primary")
        time.sleep(0.5)
        site.a.process.send_signal(signal.SIGCONT)


def play(site, fault):
    site.start()
    with closing(FarPeer(site, site.router, "usrsctp", seconds=5)) as peer:
        peer.await_echoes(20)
        eventually(lambda: site.a.status()["redundant"])
        strike(site, fault)
        peer.expect_every_echo()
        if fault != "crash":
            eventually(lambda: site.b.status()["redundant"])
            assert site.b.status()["role"] == "primary"


@pytest.mark.parametrize("fault", ["switchover", "crash"])
def test_data_keeps_its_source_address(make_site, fault):
    site = start_site(make_site, _COUNTS_DATA_FROM_B)
    play(site, fault)
    assert counted(site) == 0


@pytest.mark.parametrize("fault", ["switchover", "crash", "pause"])
def test_a_listener_with_one_floating_address(make_site, fault):
    site = start_site(make_site, _COUNTS_ALL_FROM_B)
    for gateway in site.a, site.b:
        text = gateway.config.read_text()
        gateway.config.write_text(text.replace("[[listener]]", '[[listener]]\nlocal_addresses = ["192.0.2.1"]'))
    play(site, fault)
    assert counted(site) == 0
