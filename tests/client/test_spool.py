"""A real gateway's spool, through the C interface that Python wraps and through `hitless spool`."""

import base64
import json
import subprocess
import time

import hitless
import pytest
from rig import BIN, TIMEOUT_S
from test_examples import ECHOES

_PAYLOADS = [b"one", b"two" * 30_000, b"three"]


def _spool(folder, command, *arguments, status=0):
    command = [BIN / "hitless", "spool", command, "--config", folder / "near.toml", *arguments]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == status, result.stderr
    return result.stdout


def _listed(folder):
    return json.loads(_spool(folder, "list", "--json"))


def _await(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.02)
    return result


@pytest.fixture
def received(folder, near, peer, attach):
    """Messages that were received and not committed when their lineage ended. The gateway is then restarted."""
    application = attach(near.socket, auto_commit=False)
    application.next(hitless.Up)
    application.client.await_acceptance(application.client.commit(checkpoint=b"state"))
    for payload in _PAYLOADS:
        peer.client.send(hitless.Message(peer.association, payload, stream=1, payload_protocol=46))
    messages = [application.next(hitless.Message) for _ in _PAYLOADS]
    application.client.close()
    near.kill()
    # A later segment whose header is sound and whose snapshot is not: the WAL cannot be resumed.
    segment = max((folder / "near-state").glob("*.wal"))
    intact = segment.read_bytes()
    near.start()
    _await(lambda: not segment.exists())
    near.kill()
    segment.write_bytes(intact)
    later = max((folder / "near-state").glob("*.wal"))
    damaged = bytearray(later.read_bytes())
    damaged[10] ^= 1
    later.write_bytes(damaged)
    near.start()
    _await(lambda: [spool for spool in _listed(folder) if spool["state"] == "on-disk"])
    _await(lambda: not segment.exists())
    near.kill()
    near.start()
    return messages


def test_application_reads_and_releases_it_under_the_same_names(folder, near, attach, received):
    application = attach(near.socket)
    spooled = application.next(hitless.Spooled)
    assert (spooled.checkpoint, spooled.messages, spooled.lineage) == (b"state", 3, received[0].name.lineage)
    events = []
    while batch := application.client.read_spool(TIMEOUT_S, limit=2):
        events += batch
    assert isinstance(events[0], hitless.Up) and events[0].peer_addresses == ["127.0.0.2"]
    assert [(each.payload, each.name) for each in events[1:]] == [(each.payload, each.name) for each in received]
    application.client.release_spool(TIMEOUT_S)
    assert _listed(folder) == []
    with pytest.raises(hitless.NoSpool):
        application.client.read_spool(0)


@pytest.mark.parametrize("language", ECHOES)
def test_each_echo_reads_and_releases_it(folder, near, received, language):
    command = [*ECHOES[language], "app", folder / "app.key", near.address]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as echo:
        try:
            _await(lambda: _listed(folder) == [])
        finally:
            echo.kill()
        assert "3 messages of a spool" in echo.stderr.read()


def test_operator_exports_and_removes_it_and_is_told_of_damage(folder, near, received):
    [spool] = _listed(folder)
    heading, *messages = map(json.loads, _spool(folder, "export").splitlines())
    assert base64.b64decode(heading["checkpoint"]) == b"state"
    assert [base64.b64decode(each["payload"]) for each in messages] == _PAYLOADS
    assert messages[0]["name"] == "{:016x}-{:08x}-{:08x}-{:016x}".format(*received[0].name)

    _spool(folder, "export", "--format", "pcap", "--write", folder / "spool.pcap")
    options = ["-o", "sctp.checksum:CRC-32C", "-o", "ip.check_checksum:TRUE", "-T", "fields"]
    for field in ("ip.src", "ip.checksum.status", "sctp.checksum.status", "sctp.data_sid"):
        options += ["-e", field]
    packets = subprocess.run(["tshark", "-r", folder / "spool.pcap", *options], capture_output=True, text=True).stdout
    assert [line.split() for line in packets.splitlines()] == [["127.0.0.2", "1", "1", "0x0001"]] * 4

    file = folder / "near-state" / "spool" / f"{spool['id']}.spool"
    file.write_bytes(file.read_bytes()[:-1])
    assert _listed(folder)[0]["damaged"]
    assert len(_spool(folder, "export", status=1).splitlines()) == 3

    _spool(folder, "remove", "--id", "0123", status=1)
    _spool(folder, "remove", "--id", spool["id"])
    assert _listed(folder) == []
