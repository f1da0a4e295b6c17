"""Keys and certificates as operators save them, let them expire, and replace them."""

import os
import socket
import time

import pytest
from rig import await_protection, eventually

_TLS = '[application_tls]\nca_file = "ca.pem"\ncertificate_file = "gateway.pem"\nprivate_key_file = "gateway.key"'


def _is_attached(gateway):
    return any(each["attached"] for each in gateway.status().get("applications", []))


def _is_connected(gateway):
    return any(each["connections"] for each in gateway.status().get("applications", []))


def _certify(site, name, options=""):
    site.office.shell(
        f"cd site/a; openssl req -x509 -newkey ed25519 -nodes -subj /CN={name} -keyout {name}.key -out {name}.pem "
        + options
    )


def _redate(site, days):
    site.office.shell(
        f"cd site/a; openssl x509 -in gateway.pem -key gateway.key -days {days} -out new; mv new gateway.pem"
    )


def _check(gateway):
    result = gateway.host.run("hitless", "check", gateway.config)
    assert (result.returncode == 0) == result.stdout.startswith("Good")
    return result.stdout + result.stderr


@pytest.fixture
def certified(make_site):
    site = make_site()
    _certify(site, "ca")
    _certify(site, "gateway")
    site.a.append(_TLS)
    return site


def test_pair_works_though_each_machine_has_saved_its_files_in_another_way(make_site):
    site = make_site()
    for folder, mark, end in (
        ("a", b"\xef\xbb\xbf", b"\r\n"),
        ("application", b"", b" \r\n\r\n"),
        ("arbiter", b"\xef\xbb\xbf", b"\n"),
    ):
        for file in (site.folder / "site" / folder).iterdir():
            file.write_bytes(mark + file.read_bytes().replace(b"\n", end))
    site.start()
    eventually(
        lambda: _is_connected(site.a) and _is_connected(site.b) and (_is_attached(site.a) or _is_attached(site.b))
    )


def test_check_refuses_each_certificate_that_could_not_serve(certified):
    site = certified
    assert _check(site.a).startswith("Good")
    _redate(site, -1)
    assert "gateway.pem: it expired at" in _check(site.a)
    _certify(site, "gateway", "-addext extendedKeyUsage=clientAuth")
    assert "needs serverAuth" in _check(site.a)
    _certify(site, "gateway")
    site.office.shell("cd site/a; openssl pkey -in gateway.key -aes128 -passout pass:word -out new; mv new gateway.key")
    assert "no passphrase" in _check(site.a)
    site.office.shell("cd site/a; cp ca.key gateway.key")
    assert "is not the key of" in _check(site.a)
    authority = site.a.config.parent / "ca.pem"
    authority.write_bytes(authority.read_bytes() + b"# a comment with no line end" + authority.read_bytes())
    assert "ca.pem: a certificate in it cannot be read" in _check(site.a)
    site.office.shell("cd site/a; openssl x509 -in ca.pem -outform der -out new; mv new ca.pem")
    assert "ca.pem: it holds no certificate" in _check(site.a)


def test_expiry_is_told_and_reload_says_that_it_took_up_a_new_certificate(certified):
    site = certified
    _redate(site, -1)
    site.start()  # Applications with keys need no certificate.

    def verdicts():
        findings = site.a.ask("doctor", expect=None)["findings"]
        return [each["verdict"] for each in findings if "gateway.pem" in each["text"]]

    def days_left():
        lines = site.a.get("/metrics")[1].splitlines()
        (line,) = [each for each in lines if each.startswith("hitless_certificate_expiry") and "gateway.pem" in each]
        return round((float(line.split()[-1]) - time.time()) / 86400)

    assert (verdicts(), days_left()) == (["failed"], -1)
    assert site.a.ask("reload")["changed"] == []
    for days, verdict in (3, "warning"), (90, "ok"):
        _redate(site, days)
        assert site.a.ask("reload")["changed"] == ["application_tls.files"]
        assert (verdicts(), days_left()) == ([verdict], days)
    _redate(site, -1)
    assert "expired" in site.a.ask("reload", expect=1)["error"] and days_left() == 90


def test_an_expired_authority_is_not_hidden_by_another_unless_that_is_its_renewal(certified):
    _certify(certified, "issuer")
    certified.office.shell("cd site/a; openssl x509 -in issuer.pem -key issuer.key -days -1 >>ca.pem")
    assert "UTC (/CN=issuer)" in _check(certified.a)
    certified.office.shell("cd site/a; cat issuer.pem >>ca.pem")
    assert _check(certified.a).startswith("Good")


def test_an_authority_with_the_same_name_and_another_key_is_no_renewal(certified):
    _certify(certified, "issuer")
    certified.office.shell("cd site/a; openssl x509 -in issuer.pem -key issuer.key -days -1 >>ca.pem")
    _certify(certified, "issuer")
    certified.office.shell("cd site/a; cat issuer.pem >>ca.pem")
    assert "UTC (/CN=issuer)" in _check(certified.a)


def test_an_expired_authority_lets_no_invalid_certificate_in_at_a_reload(certified):
    _certify(certified, "former")
    certified.office.shell("cd site/a; openssl x509 -in former.pem -key former.key -days -1 >>ca.pem")
    certified.start()
    _redate(certified, -1)
    assert "gateway.pem" in certified.a.ask("reload", expect=1)["error"]
    _certify(certified, "gateway", "-addext extendedKeyUsage=clientAuth")
    assert "needs serverAuth" in certified.a.ask("reload", expect=1)["error"]


def test_check_warns_of_a_change_that_reload_would_refuse(make_site):
    site = make_site()
    site.start()
    assert "only a restart" not in _check(site.a)
    site.a.append("[ports]\nsctp_udp = 9900")
    assert "only a restart can change this: ports.sctp_udp" in _check(site.a)


def test_key_of_an_application_is_changed_with_no_restart(make_site):
    site = make_site()
    site.start()
    site.start_peer([2905] * 3)
    associations = {each["id"] for each in site.await_associations(3)}
    new = f"pair site\n{os.urandom(32).hex()}\n"

    def reload_with(before, after):
        for gateway in site.a, site.b:
            (gateway.config.parent / "new.key").write_text(new)
            gateway.config.write_text(gateway.config.read_text().replace(before, after))
            gateway.ask("reload")
        await_protection(site.a, site.b)
        eventually(lambda: _is_connected(site.a) and _is_connected(site.b))

    def log():
        return (site.folder / "log").read_text()

    both = 'key_file = "echo.key"\nspare_key_file = "new.key"'
    reload_with('key_file = "echo.key"', both)
    (site.folder / "new.key").write_text(new)
    (site.folder / "new.key").rename(site.folder / "site/application/echo.key")
    standby = site.b if site.a.get("/primary")[0] == 200 else site.a
    standby.kill()
    standby.start()
    eventually(lambda: _is_connected(standby))  # with the spare key
    reload_with(both, 'key_file = "new.key"')
    assert log().count("whose credential has been replaced") == 1 and "Refused an application" not in log()
    assert {each["id"] for each in site.await_associations(3)} == associations


def test_systemd_hears_that_each_daemon_is_ready_once_it_listens(make_site, folder, monkeypatch):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(str(folder / "notify"))
        systemd.settimeout(10)
        monkeypatch.setenv("NOTIFY_SOCKET", str(folder / "notify"))
        site = make_site()
        site.start_arbiter()
        assert systemd.recv(100) == b"READY=1"
        site.a.start()
        assert systemd.recv(100) == b"READY=1"
        assert site.a.status()["role"] == "joining"
