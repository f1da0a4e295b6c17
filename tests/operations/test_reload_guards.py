"""A reload does not split the pair, and the pair is unprotected while its machines differ."""

import os
import re
import time

from far_peer import load_rules
from networks import chain
from rig import await_protection, eventually


def test_machines_that_differ_in_an_applications_settings_are_unprotected(site):
    def reload(gateway):
        text = gateway.config.read_text()
        gateway.config.write_text(text.replace("[[application]]", "[[application]]\nmax_deliveries = 2"))
        assert gateway.ask("reload")["changed"] == ["application.max_deliveries"]

    reload(site.b)
    eventually(lambda: site.a.status()["flaws"] == ["limits"])
    reload(site.a)
    await_protection(site.a, site.b)


def test_a_machine_can_be_drained_after_its_admin_port_has_been_edited(site):
    site.a.ask("switchover", "--to", "a")
    await_protection(site.a, site.b)
    site.b.append("[ports]\nadmin = 7419")
    assert site.b.ask("drain")["result"] == "ready"


def test_keys_are_not_changed_while_the_mate_is_heard_and_cannot_be_asked(site):
    key = site.a.config.parent / "new.key"
    key.touch(0o600)
    key.write_text(os.urandom(32).hex())
    text, old = site.a.config.read_text(), 'key_file = "pair.key"'
    site.a.config.write_text(text.replace(old, 'key_file = "pair.key"\nspare_key_file = "new.key"'))
    site.a.ask("reload")
    site.a.config.write_text(text.replace(old, 'key_file = "new.key"\nspare_key_file = "pair.key"'))
    load_rules(site.b.host, chain("input", 0, "tcp dport 7412 drop"))
    assert "cannot be asked" in site.a.ask("reload", expect=1)["error"]
    site.b.host.shell("nft delete table ip input")
    await_protection(site.a, site.b)


def test_the_record_of_an_idle_pair_names_its_new_key(site):
    def key_names():
        return set(re.findall(r'"key":"(key-\w+)"', (site.folder / "log").read_text()))

    site.office.shell("umask 077; openssl rand -hex 32 | tee site/a/new.key >site/b/new.key")
    steps = (
        'key_file = "pair.key"',
        'key_file = "pair.key"\nspare_key_file = "new.key"',
        'key_file = "new.key"\nspare_key_file = "pair.key"',
    )
    time.sleep(3)  # Until the pair is at rest, it renews its record anyway.
    assert len(key_names()) == 1
    for old, new in zip(steps, steps[1:]):
        for gateway in site.b, site.a:
            gateway.config.write_text(gateway.config.read_text().replace(old, new))
            gateway.ask("reload")
    eventually(lambda: len(key_names()) == 2)
