import subprocess

import hitless
import pytest
from rig import BIN, TIMEOUT_S


def certificate(folder, name):
    return {
        "certificate_file": folder / f"{name}.pem",
        "private_key_file": folder / f"{name}.key.pem",
        "authority_file": folder / "authority.pem",
    }


def test_the_right_key_attaches(folder, near, attach):
    assert attach(near.address, key_file=folder / "app.key").next(hitless.Resumed).fresh


def test_a_certificate_from_the_authority_attaches(folder, near, attach):
    assert attach(f"{near.address}:7411", **certificate(folder, "app")).next(hitless.Resumed).fresh


def test_a_wrong_key_is_refused(folder, near, attach):
    assert "credential" in attach(near.address, key_file=folder / "wrong.key").next(hitless.Refused).reason


def test_a_certificate_from_elsewhere_is_refused(folder, near, attach):
    assert "credential" in attach(near.address, **certificate(folder, "stranger")).next(hitless.Refused).reason


def test_a_certificate_serves_only_its_own_application(folder, near, attach):
    refused = attach(near.address, "other", **certificate(folder, "app")).next(hitless.Refused)
    assert "application" in refused.reason


def test_a_certificate_that_bears_a_pools_name_is_refused(folder, near, attach):
    near.kill()
    near.edit('name = "app"', 'name = "other"')
    near.edit('application = "app" }]', 'pool = "app" }]\npool.app.backends = ["192.0.2.11:2905"]')
    near.start()
    application = attach(near.address, **certificate(folder, "app"))
    assert not application.next(hitless.Reachability).reachable


def test_a_gateway_whose_certificate_names_another_host_is_not_trusted(folder, far, attach):
    assert "verify failed" in attach(far.address, **certificate(folder, "app")).next(hitless.Refused).reason


def test_a_client_with_a_key_does_not_settle_for_a_certificate(folder, near, attach):
    assert "verify failed" in attach(near.address, "other", key_file=folder / "app.key").next(hitless.Refused).reason


def test_only_the_removal_of_its_own_authority_closes_a_connection(folder, attach, capfd, near):
    near.kill()
    ours, unused = (folder / "authority.pem").read_text(), (folder / "stranger.pem").read_text()
    near.edit("authority.pem", "authorities.pem")
    (folder / "authorities.pem").write_text(unused + ours)
    near.start()  # now that its log is captured
    application = attach(near.address, **certificate(folder, "app"))
    application.next(hitless.Resumed)
    for authorities in ours, ours + unused:
        (folder / "authorities.pem").write_text(authorities)
        near.reload()
        application.client.finish(TIMEOUT_S)
    (folder / "authorities.pem").write_text(unused)
    near.reload()
    application.next(hitless.Refused)
    near.stop()
    assert "".join(capfd.readouterr()).count("whose credential has been replaced") == 1


def test_a_change_of_key_gives_the_mailbox_to_no_twin(folder, near, attach):
    (folder / "own.key").write_text((folder / "app.key").read_text())
    owner = attach(near.address, key_file=folder / "own.key")
    owner.next(hitless.Resumed)
    attach(near.socket)  # The twin's connection stays open.
    (folder / "draft").write_text((folder / "wrong.key").read_text())
    (folder / "draft").rename(folder / "own.key")
    near.edit('key_file = "app.key" }', 'key_file = "wrong.key" }')
    near.reload()
    for _ in range(2):
        owner.client.finish(TIMEOUT_S)


@pytest.mark.parametrize("pair, outcome", [("near", hitless.Resumed), ("another", hitless.Refused)])
def test_the_key_that_init_writes_keeps_an_application_to_its_pair(folder, near, attach, pair, outcome):
    """A Unix socket asks for no key, and here it is the only endpoint that answers."""
    init = [BIN / "hitless", "init", pair, "--out", "made", "--application", "app", "--arbiter", "10.2.0.9:7413"]
    init += ["--service", "10.0.0.1/24,10.0.0.2/24", "--link", "10.1.0.1,10.1.0.2", "--management", "10.2.0.1,10.2.0.2"]
    subprocess.run(init, cwd=folder, check=True, capture_output=True)
    application = attach(near.socket, key_file=folder / "made/application/app.key")
    assert isinstance(application.next((hitless.Resumed, hitless.Refused)), outcome)


def test_an_application_that_names_no_pair_is_not_opened(folder, near, monkeypatch):
    monkeypatch.delenv("HITLESS_PAIR")
    for endpoint in near.socket, near.address:
        with pytest.raises(ValueError, match="must name its pair"):
            hitless.Client("app", [endpoint], key_file=folder / "app.key")


@pytest.mark.parametrize("pair, outcome", [("near", hitless.Resumed), ("another", hitless.Refused)])
def test_the_environment_can_name_the_pair(folder, near, attach, monkeypatch, pair, outcome):
    monkeypatch.setenv("HITLESS_PAIR", pair)
    application = attach(near.address, key_file=folder / "app.key")
    assert isinstance(application.next((hitless.Resumed, hitless.Refused)), outcome)


@pytest.mark.parametrize(
    "endpoints, options, complaint",
    [
        ([], {}, "at least one endpoint"),
        (["127.0.0.1"], {}, "needs either a key file or a certificate"),
        (["127.0.0.1"], {"key_file": "/missing"}, "cannot read the key file"),
        (["[::1]:port"], {}, "as an endpoint"),
    ],
)
def test_wrong_options_fail_at_once(endpoints, options, complaint):
    with pytest.raises(ValueError, match=complaint):
        hitless.Client("app", endpoints, **options)
