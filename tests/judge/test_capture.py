"""hitless-capture on real interfaces: `peers` and `a` are the far ends of two of the switch's ports."""

import signal
import socket
import struct
import subprocess

import numpy as np
import pytest
from recorded_run import BIN, SIGHTING, Chunk, Origin, Seen

UDP_SEGMENT = 103


@pytest.fixture(scope="module", autouse=True)
def network():
    assert not any(name.startswith(("eth", "en", "wl")) for _, name in socket.if_nameindex()), "run this through ctest"
    commands = [f"link add name {name} arp off type veth peer name {name}-port" for name in ("a", "peers", "other")]
    commands += [f"link set dev {name}{end} up" for name in ("a", "peers", "other") for end in ("", "-port")]
    commands += ["address add 192.0.2.1/24 dev a", "address add 2001:db8::1/64 dev a nodad"]
    commands += ["address add 198.51.100.1/24 dev peers", "address add 203.0.113.1/24 dev other"]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Capture:
    def __init__(self, folder):
        self.out, self.pcap = folder / "capture.bin", folder / "capture.pcap"
        command = [BIN / "hitless-capture", "--out", self.out, "--pcap", self.pcap, "--ring-mib", "2"]
        self.process = subprocess.Popen([*command, "--machine=a=a-port", "--peers=peers-port"], stdout=subprocess.PIPE)
        assert self.process.stdout.readline() == b"ready\n"

    def stop(self):
        self.process.terminate()
        assert self.process.wait(10) == 0
        rows = np.fromfile(self.out, SIGHTING)
        assert rows[-1]["kind"] == Seen.END
        return rows[:-1][rows[:-1]["kind"] != Seen.ADDRESS]


@pytest.fixture
def capture(tmp_path):
    capture = Capture(tmp_path)
    yield capture
    capture.process.kill()


def packet(*chunks):
    return struct.pack("!HHII", 2905, 10000, 77, 0) + b"".join(chunks)


def data(tsn, payload=b"four", flags=3, stream=0):
    return struct.pack("!BBHIHHI", Chunk.DATA, flags, 16 + len(payload), tsn, stream, 0, 0) + payload


def send(payload, to="192.0.2.9", segment=0, port=9899):
    with socket.socket(socket.AF_INET6 if ":" in to else socket.AF_INET, socket.SOCK_DGRAM) as udp:
        udp.setsockopt(socket.SOL_UDP, UDP_SEGMENT, segment)
        udp.sendto(payload, (to, port))


def test_each_frame_is_put_down_to_its_port_and_other_ports_are_ignored(capture):
    for tsn, to in enumerate(("192.0.2.9", "198.51.100.9", "203.0.113.9", "2001:db8::9")):
        send(packet(data(tsn)), to)
    assert capture.stop()[["tsn", "origin"]].tolist() == [(0, Origin.A), (1, Origin.PEERS), (3, Origin.A)]
    assert capture.pcap.read_bytes().count(b"four") == 3


def test_sctp_directly_over_ip_and_an_icmp_unreachable(capture):
    for protocol, payload in (socket.IPPROTO_SCTP, packet(data(5))), (socket.IPPROTO_ICMP, b"\3\3" + bytes(34)):
        with socket.socket(socket.AF_INET, socket.SOCK_RAW, protocol) as raw:
            raw.sendto(payload, ("192.0.2.9", 0))
    assert capture.stop()["kind"].tolist() == [Seen.FIRST_CHUNK, Seen.UNREACHABLE]


def test_packets_that_travel_as_one_are_told_apart(capture):
    send(b"".join(packet(data(tsn)) for tsn in range(3)), segment=len(packet(data(0))))
    assert capture.stop()[["kind", "tsn"]].tolist() == [(Seen.FIRST_CHUNK, tsn) for tsn in range(3)]


def test_the_digest_covers_payload_stream_and_flags_but_not_the_request_for_a_sack(capture):
    send(packet(data(1), data(1, flags=3 | 8), data(1, b"five"), data(1, stream=1), data(1, flags=2)))
    first, *others = capture.stop()["digest"]
    assert [other == first for other in others] == [True, False, False, False]


def test_every_gap_block_of_a_long_sack_is_kept(capture):
    gaps = list(range(2, 12))
    send(packet(struct.pack("!BBHIIHH10H", Chunk.SACK, 0, 36, 9, 0, 5, 0, *gaps)))
    assert capture.stop().view("<u2").reshape(2, -1)[:, -6:].ravel().tolist() == [*gaps, 0, 0]


def test_a_chunk_that_overruns_its_packet_and_a_fragment_are_not_passed_over(capture):
    send(packet(data(1))[:-1])
    send(packet(data(1, bytes(2000))))
    assert capture.stop()["kind"].tolist() == [Seen.UNDECODABLE] * 3


def test_a_frame_of_the_gateways_search_is_passed_over_only_on_its_own_port(capture):
    frame = struct.pack("!H", 23) + bytes(23 + 20)
    send(frame, port=7410)
    send(frame)
    send(packet(data(1)), port=7410)
    assert capture.stop()["kind"].tolist() == [Seen.UNDECODABLE, Seen.FIRST_CHUNK]


def test_what_a_full_ring_drops_is_counted(capture):
    capture.process.send_signal(signal.SIGSTOP)
    for tsn in range(4000):
        send(packet(data(tsn, bytes(1200))))
    capture.process.send_signal(signal.SIGCONT)
    rows = capture.stop()
    dropped = rows["tsn"][rows["kind"] == Seen.DROPPED].sum()
    assert dropped > 0 and dropped + np.count_nonzero(rows["kind"] == Seen.FIRST_CHUNK) >= 4000
