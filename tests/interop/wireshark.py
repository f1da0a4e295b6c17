"""Wireshark's opinion of a capture: a reader of SCTP that shares nothing with ours."""

import subprocess

CHUNK_TYPES = {
    0: "DATA",
    1: "INIT",
    2: "INIT ACK",
    3: "SACK",
    4: "HEARTBEAT",
    5: "HEARTBEAT ACK",
    6: "ABORT",
    7: "SHUTDOWN",
    8: "SHUTDOWN ACK",
    9: "ERROR",
    10: "COOKIE ECHO",
    11: "COOKIE ACK",
    14: "SHUTDOWN COMPLETE",
    15: "AUTH",
    128: "ASCONF ACK",
    132: "PAD",
    193: "ASCONF",
}
GOOD_CHECKSUM = "1"


def chunks_in_sound_capture(path):
    """Asserts that no packet is malformed or has a bad checksum, and returns the names of the chunks seen."""
    # The payloads are noise, whatever their protocol identifiers claim.
    command = ["tshark", "-r", path, "-o", "sctp.checksum:CRC 32c", "-o", "sctp.ulp_dissection:FALSE", "-Y", "sctp"]
    command += ["-T", "fields", "-e", "sctp.checksum.status", "-e", "_ws.malformed", "-e", "sctp.chunk_type"]
    seen = set()
    for line in subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines():
        checksum, malformed, types = line.split("\t")
        assert (checksum, malformed) == (GOOD_CHECKSUM, ""), line
        seen.update(CHUNK_TYPES[int(number)] for number in types.split(","))
    return seen
