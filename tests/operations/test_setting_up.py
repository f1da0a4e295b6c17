"""init and doctor."""

import os
import re
import stat
import subprocess

import pytest
from rig import OFFICE, PEER, PRIVILEGED, await_protection, eventually


def complaints(gateway, expect):
    findings = gateway.ask("doctor", expect=expect)["findings"]
    return {each["check"]: each["text"] for each in findings if each["verdict"] == "failed"}


def test_init_keeps_secrets_private_and_never_overwrites_or_leaves_half_a_pair(make_site):
    site = make_site()
    key = site.folder / "site/a/pair.key"
    secret = key.read_text()
    assert stat.S_IMODE(key.stat().st_mode) == 0o600
    assert secret != (site.folder / "site/a/echo.key").read_text()

    rest = "--link 10.0.1.1,10.0.1.2 --management 10.0.2.1,10.0.2.2 --arbiter 10.0.2.9:7413".split()
    site.office.ask("init", "site", "--service", "10.0.0.1/24,10.0.0.2/24", *rest, expect=1)
    assert key.read_text() == secret
    assert "service" in site.office.ask("init", "new", "--service", "10.0.0.1/24,typo", *rest, expect=2)["error"]
    assert not (site.folder / "new").exists()


def test_init_chooses_adoption_or_else_warns_of_the_stall(site):
    def init(pair, *options):
        rest = "--link 10.0.1.1,10.0.1.2 --management 10.0.2.1,10.0.2.2 --arbiter 10.0.2.9:7413".split()
        said = site.office.ask("init", pair, "--service", "10.0.0.1/24,10.0.0.2/24", *rest, *options)
        adopts = "adoption = true" in (site.folder / pair / "a/hitless.toml").read_text()
        return adopts, any("63 s" in warning for warning in said.get("warnings", []))

    assert init("moves", "--interface", "eth0") == (True, False)
    assert init("stays", "--interface", "eth0", "--steering", "plain") == (False, True)
    assert init("bare") == (False, True)


def test_init_gives_the_arbiter_no_key_that_admits_a_follower(make_site):
    site = make_site()
    folder = site.folder / "site"
    (arbiters,) = (folder / "arbiter").glob("*.key")
    assert (folder / "a/pair.key").read_text().strip() not in arbiters.read_text()
    assert site.office.run("hitless", "arbiter-key", "--key-file", "site/a/pair.key").stdout == arbiters.read_text()


def test_check_counts_the_listener_of_a_pool_and_sends_a_newcomer_to_init(make_site):
    office = make_site().office
    assert "hitless init" in office.run("hitless", "check", "pooled/a/hitless.toml").stderr
    rest = "--link 10.0.1.1,10.0.1.2 --management 10.0.2.1,10.0.2.2 --arbiter 10.0.2.9:7413".split()
    office.ask("init", "pooled", "--service", "10.0.0.1/24,10.0.0.2/24", *rest, "--backends", "10.0.0.11:2905")
    assert "Listeners: 1." in office.run("hitless", "check", "pooled/a/hitless.toml").stdout


def test_check_refuses_a_user_with_whom_the_gateway_would_not_start(make_site):
    site = make_site()
    site.a.append('[[application]]\nname = "local"\nuser = "mistyped"')
    result = site.a.host.run("hitless", "check", site.a.config)
    assert result.returncode == 2 and "mistyped" in result.stderr


def test_doctor_names_a_member_of_the_sockets_group_who_is_no_applications_user(site):
    (site.folder / "group").write_text("root:x:0:root,nobody\n")

    def names_nobody():
        script = f"mount --bind group /etc/group; hitless doctor {site.a.config}"
        return "nobody is in the gateway's group" in site.a.host.run("unshare", "--mount", "sh", "-ec", script).stdout

    assert names_nobody()
    site.a.append('[[application]]\nname = "local"\nuser = "nobody"')
    assert not names_nobody()


@pytest.mark.skipif(not PRIVILEGED, reason="a user namespace has only one user")
def test_doctor_names_a_user_whose_process_alone_has_the_sockets_group(site):
    (socket,) = (each for each in site.folder.rglob("application.sock") if "a" in each.relative_to(site.folder).parts)
    group = 3_000_000 + os.getpid()
    os.chown(socket, -1, group)
    assert "nobody" not in site.a.text("doctor")
    site.a.host.start("setpriv", "--reuid=nobody", f"--groups={group}", "sleep", 60)  # as SupplementaryGroups does
    eventually(lambda: "nobody is in the gateway's group" in site.a.text("doctor"))


def test_reload_does_not_begin_to_send_the_password_in_clear_and_doctor_warns_of_it(site):
    etcd = 'kind = "etcd"\nendpoints = ["http://203.0.113.9:2379"]\nuser = "site"\npassword_file = "echo.key"'
    site.a.config.write_text(
        re.sub(r"(?<=\[arbiter\]\n)(.+\n)+", etcd + "\npassword_in_clear = true\n", site.a.config.read_text())
    )
    assert "in clear" in site.a.ask("reload", expect=None)["error"]
    assert "password travels in clear" in site.a.text("doctor")


def _init_with_bare_etcd(site, *options, expect):
    addresses = ("--service", "10.1.0.1,10.1.0.2", "--link", "10.2.0.1,10.2.0.2", "--management", "10.3.0.1,10.3.0.2")
    return site.office.ask("init", "bare", *addresses, "--etcd", "http://10.3.0.9:2379", *options, expect=expect)


def test_init_and_fleet_send_no_password_in_clear_unasked(make_site):
    site = make_site()
    assert "in clear" in _init_with_bare_etcd(site, expect=2)["error"]
    login = ("--endpoints", "http://10.3.0.9:2379", "--user", "root", "--password-file", "site/a/echo.key")
    assert "in clear" in site.office.ask("fleet", "status", *login, expect=2)["error"]
    _init_with_bare_etcd(site, "--etcd-in-clear", expect=0)


def test_a_file_that_would_send_the_password_in_clear_is_refused(make_site):
    site = make_site()
    _init_with_bare_etcd(site, "--etcd-in-clear", expect=0)
    file = site.folder / "bare/a/hitless.toml"
    assert site.office.run("hitless", "check", "--config", file).returncode == 0
    file.write_text(file.read_text().replace("password_in_clear = true\n", ""))  # as 1.0.0 wrote it
    for command in ("check", "run"):
        result = site.office.run("hitless", command, "--config", file)
        assert result.returncode == 2 and "in clear" in result.stderr


def test_doctor_and_the_verdict_name_rules_that_the_gateway_cannot_put_back(site):
    table = "table inet hitless-site-a"
    firewall = site.a.host.start("nft", "--interactive", stdin=subprocess.PIPE)
    # Only its owner may change such a table.
    print(f"delete {table}; add {table} {{ flags owner; }}", file=firewall.stdin, flush=True)
    eventually(lambda: site.b.status()["flaws"] == ["primary-fence"])
    assert "rules" in complaints(site.a, expect=1)
    firewall.kill()
    await_protection(site.a, site.b)


def test_doctor_passes_a_new_pair_and_names_each_thing_that_is_then_broken(site):
    eventually(lambda: site.a.status()["applications"])
    assert complaints(site.a, expect=0) == complaints(site.b, expect=0) == {}

    site.a.host.shell("nft flush ruleset; tc qdisc delete dev eth0 clsact || true")
    eventually(lambda: site.a.ask("doctor", expect=None)["verdict"] != "failed")  # The gateway has put them back.
    if PRIVILEGED:
        site.a.host.shell("until tc qdisc delete dev eth0 clsact; tc qdisc add dev eth0 ingress; do :; done")
        eventually(lambda: site.b.status()["flaws"] == ["primary-fence"])
        assert "fence" in complaints(site.a, expect=1)["pair"]
        site.a.host.shell("tc qdisc delete dev eth0 ingress")

    site.b.append("[limits]\nmax_associations = 5")
    assert "limits" in complaints(site.b, expect=1)["gateway"]
    site.b.ask("reload")
    assert complaints(site.b, expect=1).keys() == {"mate", "pair"}

    site.arbiter.kill()
    site.b.host.shell("ip address delete 198.51.100.2/24 dev eth0")
    eventually(lambda: not site.b.status()["mate_heard"]["link"])
    eventually(lambda: not site.b.status()["arbiter_reachable"])  # The log has only moved to the other network.
    assert complaints(site.b, expect=1).keys() >= {"addresses", "arbiter", "link", "pair"}


def test_a_peer_that_no_setting_names_cannot_read_the_status_on_a_shared_interface(site):
    site.office.shell(f"ip address add {PEER}/24 dev switch")

    def is_answered(source):
        url = f"http://{site.a.management}:7412/status"
        return site.office.run("curl", "--noproxy", "*", "-m", 5, "--interface", source, url).returncode == 0

    assert is_answered(OFFICE) and not is_answered(PEER)
    site.a.config.write_text(f'monitors = ["{PEER}"]\n{site.a.config.read_text()}')
    site.a.ask("reload")
    assert is_answered(PEER)


def test_check_warns_that_monitors_on_a_shared_interface_must_be_listed(make_site):
    site = make_site()

    def warns(host):
        result = host.run("hitless", "check", site.a.config)
        assert result.returncode == 0
        return "`monitors`" in result.stderr

    assert warns(site.a.host) and not warns(site.office)
    site.a.config.write_text(f'monitors = ["{OFFICE}"]\n{site.a.config.read_text()}')
    assert not warns(site.a.host)


def test_monitors_do_not_shut_out_a_mate_that_has_an_address_of_its_own(make_site):
    """With spares every machine has one, beside its side's."""
    site = make_site()
    for gateway, number in ((site.a, 1), (site.b, 2)):
        gateway.config.write_text(f'monitors = ["203.0.113.9"]\n{gateway.config.read_text()}')
        own, sides = f"203.0.113.10{number}/24 dev eth0", f"203.0.113.{number}/24 dev eth0"
        gateway.host.shell(f"ip address delete {sides}; ip address add {own}; ip address add {sides}")
    site.start()
    assert "mate" not in complaints(site.a, expect=None)
    assert site.a.host.run("curl", "--noproxy", "*", "http://203.0.113.2:7412/status").returncode != 0
