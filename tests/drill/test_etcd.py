from pathlib import Path

from hitless_drill.subjects.arbiters import ETCD_ELECTIONS


def test_drill_runs_etcd_as_operators_are_told_to():
    guide = (Path(__file__).parents[2] / "docs/start/deployment.md").read_text().splitlines()
    for option, value in ETCD_ELECTIONS.items():
        assert f"ETCD_{option.upper().replace('-', '_')}={value}" in guide
