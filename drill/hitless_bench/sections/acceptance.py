"""Every workload in workloads/, as it stands."""

from .. import ROOT
from ..trial import Trial, workload


def names():
    return sorted(path.stem for path in (ROOT / "workloads").glob("*.toml"))


def measure(session, run):
    session.measure_all([Trial("acceptance", name, "pair", workload(name), timeout_s=600) for name in names()], run)
