import re
from pathlib import Path

import pytest
from hitless_drill.errors import CannotRun
from hitless_drill.workload import workload

ROOT = Path(__file__).parents[2]


@pytest.mark.parametrize("path", sorted(ROOT.glob("workloads/*.toml")), ids=lambda path: path.stem)
def test_acceptance_workload_is_valid(path):
    workload.load(path)


def test_defaults_are_those_that_the_format_shows():
    example = re.search(r"```toml\n(.*?)```", (ROOT / "workloads/README.md").read_text(), re.S)[1]
    assert workload.parse(example, "example") == workload.Workload(fault=(workload.Fault(for_s=5),))


@pytest.mark.parametrize(
    "text, complaint",
    [
        ("\n\nduraton_s = 3", "w.toml:3: duraton_s: unknown key; did you mean duration_s?"),
        ("seed = 1\n[peer]\ncount = 2", "w.toml:2: peer: unknown key; did you mean peers?"),
        ("[peers]\n# count = 1\ncount = true", "w.toml:3: peers.count: must be a whole number"),
        ("[peers]\ncount = 5\nassociations = 4", "w.toml:3: peers.associations: each of the 5 peers"),
        ("seed = 2\npeers.profile = ['tuned', 'fast']", "w.toml:2: peers.profile: must be one of"),
        ("[traffic]\nsizes = [\n  [250, 1],\n  [31, 1],\n]", "w.toml:2: traffic.sizes: bytes must be"),
        ("[traffic]\nsizes = []", "w.toml:2: traffic.sizes: needs a size"),
        ("[traffic]\nskew = nan", "w.toml:2: traffic.skew: must be a number"),
        ("[network]\nloss_percent = 101", "w.toml:2: network.loss_percent: must be a number from 0 to 100"),
        ("[fault]\nat_s = 1", "w.toml:1: fault: must be an array of tables"),
        ("[[fault]]\nat_s = 1\n[[fault]]\nat_s = 31", "w.toml:4: fault.at_s: is after the load ends"),
        ("duration_s = 5\n[[fault]]\ndo = 'kill'", "w.toml:2: fault.at_s: is after the load ends"),
        ("[[fault]]\ndo = 'cut-link'\ntarget = 'primary'", "w.toml:3: fault.target: cut-link takes no target"),
        ("[[fault]]\ndo = 'kill'\none_way = 'to-standby'", "w.toml:3: fault.one_way: only cut-link"),
        ("[[fault]]\ndo = 'cut-peers'\none_way = 'to-standby'", "w.toml:3: fault.one_way: half of cut-peers is"),
        ("[[fault]]\ndo = 'cut-network'\nnetwork = 'second'", "w.toml:3: fault.network: there is no second"),
        ("[[fault]]\ndo = 'isolate'\nshare = 0.5", "w.toml:3: fault.share: only cut-peers on a machine"),
        ("seed = 1\nseed = 2", "w.toml: Cannot overwrite a value (at "),
    ],
)
def test_error_names_file_line_and_key(text, complaint):
    with pytest.raises(CannotRun, match="^" + re.escape(complaint)):
        workload.parse(text, "w.toml")


def test_scaling_keeps_a_peer_for_each_profile():
    small = workload.load(ROOT / "workloads/shadowing.toml").scaled(0.01)
    assert (small.peers.count, small.peers.associations, small.traffic.inbound_per_s) == (4, 20, 300)
