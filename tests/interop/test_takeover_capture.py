"""Wireshark reads a drill in which the pair says nearly all that it can."""

import os
import subprocess
from pathlib import Path

from wireshark import CHUNK_TYPES, chunks_in_sound_capture

WORKLOAD = """
duration_s = 3
peers = {count = 2, associations = 10, profile = "stock", addresses = 2, churn_per_s = 3}
traffic = {inbound_per_s = 200, outbound_per_s = 200, sizes = [[33, 0.5], [5001, 0.5]]}
network = {duplicate_percent = 5}
fault = [{at_s = 1, when = "redundant", do = "switchover"}]
"""


def test_every_packet_through_a_switchover_is_well_formed(tmp_path):
    (tmp_path / "workload.toml").write_text(WORKLOAD)
    drill = Path(os.environ["HITLESS_BIN"]) / "hitless-drill"
    subprocess.run([drill, "workload.toml", "--pcap", "peers.pcap"], cwd=tmp_path, check=True)
    assert chunks_in_sound_capture(tmp_path / "peers.pcap") >= set(CHUNK_TYPES.values()) - {"ABORT", "ERROR"}
