"""drain and reload, and who may ask for them."""

from rig import await_protection, eventually


def ids(associations):
    return {each["id"] for each in associations}


def test_drain_refuses_while_peers_would_stall_unless_forced(site):
    site.start_peer([2905] * 2, "--asconf", "off")
    site.await_associations(2)
    assert "2 exposed associations" in site.a.ask("drain", expect=1)["error"]
    assert site.a.status()["role"] == "primary"

    forced = site.a.ask("drain", "--force")
    assert (forced["result"], forced["switched_over"]) == ("forced", True)
    assert site.b.status()["role"] == "primary"


def test_drained_machine_stops_without_ending_an_association(make_site):
    site = make_site(steering="adoption")
    site.start()
    site.start_peer([2905] * 2, "--asconf", "off")
    before = site.await_associations(2)
    drained = site.a.ask("drain")
    assert drained["switched_over"] and drained["worst_stall_ms"] < 3000
    assert not site.a.ask("drain")["switched_over"]

    site.a.process.terminate()
    assert site.a.process.wait() == 0
    eventually(lambda: len(site.b.status()["addresses"]) == 2)
    assert ids(site.b.ask("associations")) == ids(before)
    assert "unprotected" in site.b.ask("drain", expect=1)["error"]


def test_stopping_both_gateways_at_once_leaves_the_state_in_a_wal(site):
    for gateway in (site.a, site.b):
        gateway.process.terminate()
    for gateway in (site.a, site.b):
        assert gateway.process.wait() == 0
    site.a.start()
    site.b.start()
    await_protection(site.a, site.b)
    assert site.a.ask("history")[-1]["reason"] == "resumed"


def test_reload_adds_a_listener_and_an_application_and_keeps_live_associations(site):
    site.start_peer([2905, 3868])
    before = site.await_associations(1)
    (site.folder / "billing.key").write_text("pair site\na key of sixteen bytes or more")
    addition = f"""
        [[application]]
        name = "billing"
        key_file = "{site.folder}/billing.key"
        [[listener]]
        port = 3868
        application = "billing"
    """
    site.b.append(addition)
    both = ["application", "listener"]
    assert site.b.ask("reload") == {"changed": both, "mate_differs_in": both}
    site.a.append(addition)
    assert site.a.ask("reload") == {"changed": both, "mate_differs_in": []}

    site.start_application("billing", "billing.key")
    assert ids(before) < ids(site.await_associations(2))
    eventually(lambda: any(each["name"] == "billing" and each["attached"] for each in site.a.status()["applications"]))

    site.a.config.write_text(site.a.config.read_text().replace("port = 2905", "port = 2906"))
    assert site.a.ask("reload")["changed"] == ["listener"]
    assert ids(site.a.ask("associations", "--port", 2905)) == ids(before)


def test_reload_changes_nothing_if_part_of_it_needs_a_restart(site):
    original = site.a.config.read_text()
    site.a.config.write_text(original.replace("fallback = true", "fallback = false"))
    site.a.append('[[listener]]\nport = 3868\napplication = "echo"')
    assert "link" in site.a.ask("reload", expect=1)["error"]
    site.a.append("nonsense = 1")
    assert "nonsense" in site.a.ask("reload", expect=2)["error"]
    site.a.config.write_text(original)
    assert site.a.ask("reload")["changed"] == []


def test_nothing_changes_without_the_pairs_key(site):
    for path in ("/switchover", "/reload", "/settings"):
        assert site.a.get(path, "--data", "{}")[0] == 401
    (site.a.config.parent / "pair.key").write_text("this is not the pair's key")
    for command in ("switchover", "drain", "reload"):
        assert "key" in site.a.ask(command, expect=1)["error"]
    assert site.a.status()["epoch"] == 1


def test_pairs_key_changes_in_three_steps_and_none_can_be_skipped(site):
    site.start_peer([2905])
    before = site.await_associations(1)
    old, new = (site.a.config.parent / "pair.key").read_text(), "the next key, which is long enough"
    for gateway in (site.a, site.b):
        gateway.config.write_text('spare_key_file = "spare.key"\n' + gateway.config.read_text())

    def reload(gateway, key, spare, expect=0):
        (gateway.config.parent / "pair.key").write_text(key)
        (gateway.config.parent / "spare.key").write_text(spare)
        return gateway.ask("reload", expect=expect)

    reload(site.a, old, new)
    assert "split" in reload(site.a, new, old, expect=1)["error"]
    reload(site.b, old, new)
    reload(site.a, new, old)
    assert "split" in reload(site.a, new, new, expect=1)["error"]

    # Half way, a new link must open between machines that use different keys.
    site.b.process.terminate()
    site.b.process.wait()
    site.b.start()
    await_protection(site.a, site.b)

    reload(site.b, new, old)
    assert "arbiter" in reload(site.a, new, new, expect=1)["error"]
    (site.folder / "site/arbiter/site.key").write_text(new)
    site.arbiter.terminate()
    site.arbiter.wait()
    site.start_arbiter()
    reload(site.a, new, new)
    reload(site.b, new, new)

    await_protection(site.a, site.b)
    assert site.a.ask("switchover")["epoch"] == 2
    assert ids(site.a.ask("associations")) == ids(before)
    assert "key" in reload(site.b, old, old, expect=1)["error"]


def test_switchover_does_not_wait_for_a_flaw_that_allows_it(site):
    site.a.host.shell(
        "nft 'table ip deaf { chain rules { type filter hook input priority 0; udp dport 9899 drop; }; }'"
    )
    eventually(lambda: site.a.status()["all_flaws"] == ["primary-port"])
    site.a.ask("switchover")
    log = (site.folder / "log").read_text()
    assert "/switchover was asked for" in log and "/try-standby" not in log
