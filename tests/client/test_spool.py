"""A real gateway's spool, through the C interface that Python wraps and through `hitless spool`."""

import base64
import json
import signal
import struct
import subprocess
import threading
import time

import hitless
import pytest
from bare_peer import DATA, BarePeer
from rig import BIN, TIMEOUT_S, Gateway
from test_examples import COUNTERS, ECHOES

_PARITY_SIZE = 8192
_STAMP_SIZE = 20
_PAYLOADS = [b"one", b"two" * 30_000, b"three"]


def _spool(folder, command, *arguments, status=0):
    command = [BIN / "hitless", "spool", command, "--config", folder / "near.toml", *arguments]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == status, result.stderr
    return result.stdout


def _listed(folder):
    return json.loads(_spool(folder, "list", "--json"))


def _wal_files(folder):
    """The files of the latest segment, in order. src/host/wal/wal_file.h has their format."""
    places = {}
    for file in (folder / "near-state").glob("*.wal"):
        stamp = file.read_bytes()[:_STAMP_SIZE]
        crc = int(file.stem, 16) ^ 0xFFFFFFFF
        for byte in stamp:
            crc ^= byte
            for _ in range(8):
                crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
        if crc == 0xB798B438:  # the residue of CRC32c
            places[struct.unpack("<QQ", stamp[:16])] = file
    return [file for (segment, _), file in sorted(places.items()) if segment == max(places)[0]]


def _await(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.02)
    return result


def _receive_and_die(near, peer, attach, table):
    application = attach(near.socket, auto_commit=False)
    application.next(hitless.Up)
    application.client.await_acceptance(application.client.commit(checkpoint=b"state", changes=table))
    for payload in _PAYLOADS:
        peer.client.send(hitless.Message(peer.association, payload, stream=1, payload_protocol=46))
    messages = [application.next(hitless.Message) for _ in _PAYLOADS]
    application.client.close()
    near.kill()
    return messages


def _spool_and_restart(folder, near, segment):
    near.start()
    _await(lambda: [spool for spool in _listed(folder) if spool["state"] == "on-disk"])
    _await(lambda: not segment.exists())
    near.kill()
    near.start()


@pytest.fixture
def received(folder, near, peer, attach, table):
    """Messages that were received and not committed when their lineage ended. The gateway is then restarted."""
    messages = _receive_and_die(near, peer, attach, table)
    (folder / "near/revealed").resolve().unlink()  # as a boot does, after which the WAL cannot be resumed
    _spool_and_restart(folder, near, _wal_files(folder)[0])
    return messages


def test_a_damaged_wal_gives_each_message_once_and_says_so(folder, near, peer, attach, table):
    messages = _receive_and_die(near, peer, attach, table)
    # A later segment whose header is not sound, beside the one that it has replaced.
    intact = {file: file.read_bytes() for file in _wal_files(folder)}
    segment = next(iter(intact))
    near.start()
    _await(lambda: not segment.exists())
    near.kill()
    later = _wal_files(folder)[0]
    for file, content in intact.items():
        file.write_bytes(content)
    damaged = bytearray(later.read_bytes())
    damaged[_STAMP_SIZE + 10] ^= 1
    damaged[-_PARITY_SIZE:] = bytes(_PARITY_SIZE)
    later.write_bytes(damaged)
    _spool_and_restart(folder, near, later)

    application = attach(near.socket)
    spooled = application.next(hitless.Spooled)
    assert (spooled.checkpoint, spooled.damaged) == (b"state", True)
    events = []
    with pytest.raises(hitless.SpoolDamaged):
        while batch := application.client.read_spool(TIMEOUT_S):
            events += batch
    read = [each for each in events if isinstance(each, hitless.Message)]
    assert [(each.payload, each.name) for each in read] == [(each.payload, each.name) for each in messages]
    assert (folder / "near-state/damaged-wal" / later.name).read_bytes() == damaged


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


@pytest.mark.parametrize("language", ECHOES | COUNTERS)
def test_each_example_reads_and_releases_it(folder, near, received, language):
    command = [*(ECHOES | COUNTERS)[language], "app", folder / "app.key", near.address]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as echo:
        try:
            _await(lambda: _listed(folder) == [])
        finally:
            echo.kill()
        assert "3 messages of a spool" in echo.stderr.read()


def test_export_has_the_fragment_of_a_message_whose_rest_is_elsewhere(folder, attach):
    near = Gateway(folder, "near", "127.0.0.1", 'listener = [{ port = 7, application = "app" }]\nwal.always = false')
    try:
        attach(near.socket).next(hitless.Resumed)
        with BarePeer(near) as peer:
            peer.exchange(DATA, 0x02 | 0x08, struct.pack("!IHHI", 1, 0, 0, 3) + b"half")
            near.signal(signal.SIGTERM)
            _await(lambda: [spool for spool in _listed(folder) if spool["state"] == "on-disk"])
    finally:
        near.kill()
    _, line = map(json.loads, _spool(folder, "export").splitlines())
    assert (line["type"], line["first"], line["last"]) == ("fragment", True, False)
    assert base64.b64decode(line["payload"]) == b"half"

    _spool(folder, "export", "--format", "pcap", "--write", folder / "spool.pcap")
    options = ["-T", "fields", "-e", "sctp.data_b_bit", "-e", "sctp.data_e_bit"]
    packets = subprocess.run(["tshark", "-r", folder / "spool.pcap", *options], capture_output=True, text=True).stdout
    assert packets.split() == ["1", "0"]
    assert (folder / "spool.pcap").read_bytes().endswith(b"half")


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
    file.write_bytes(file.read_bytes()[:-_PARITY_SIZE].rstrip(b"\0")[:-1])
    assert _listed(folder)[0]["damaged"]
    assert len(_spool(folder, "export", status=1).splitlines()) == 3

    _spool(folder, "remove", "--id", "0123", status=1)
    _spool(folder, "remove", "--id", spool["id"])
    assert _listed(folder) == []


def test_it_cannot_be_read_before_its_announcement_is_taken(near, attach, received):
    application = attach(near.socket)
    client = application.client
    while not (batch := client.receive(5, limit=1)) or not client._live.holds(hitless.Spooled):
        assert list(batch)
    with pytest.raises(hitless.NoSpool):
        client.read_spool(5)
    assert [type(event) for event in batch] == [hitless.Spooled]
    assert client.read_spool(5)


def test_a_thread_may_read_it_while_another_receives(near, attach, received, monkeypatch):
    application = attach(near.socket)
    application.next(hitless.Spooled)
    client, event_at = application.client, hitless.native.event_at
    reader, live, receivers = threading.current_thread(), [], []

    def let_the_other_in(*arguments):
        if threading.current_thread() is reader:
            receivers.append(threading.Thread(target=lambda: live.extend(client.receive(0))))
            receivers[-1].start()
            receivers[-1].join(0.1)
        return event_at(*arguments)

    monkeypatch.setattr(hitless.native, "event_at", let_the_other_in)
    events = []
    while batch := client.read_spool(TIMEOUT_S):
        events += batch
    for each in receivers:
        each.join()
    assert [each.payload for each in events[1:]] == _PAYLOADS
    assert not [each for each in live if isinstance(each, hitless.Message)]


@pytest.mark.parametrize("table", [{(7, b"key"): b"value"}])
def test_the_table_is_exported_and_read_first(folder, near, attach, received, table):
    lines = [json.loads(line) for line in _spool(folder, "export").splitlines()]
    assert {"type": "entry", "association": 7, "key": "a2V5", "value": "dmFsdWU="} in lines
    application = attach(near.socket)
    application.next(hitless.Spooled)
    assert application.client.read_spool(TIMEOUT_S)[0] == hitless.TableChanged(table)
