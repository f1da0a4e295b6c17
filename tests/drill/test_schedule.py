import numpy as np
import pytest
from hitless_drill.workload import schedule, workload


@pytest.fixture
def draw(tmp_path):
    """Returns each peer's schedule for a workload of 12 s over 100 associations."""

    def schedules(traffic="", peers="", rest="", seed=1):
        text = f"seed = {seed}\nduration_s = 12\n[peers]\ncount = 4\nassociations = 100\n{peers}\n"
        paths = [tmp_path / str(peer) for peer in range(4)]
        schedule.write_inbound(workload.parse(f"{text}[traffic]\ninbound_per_s = 5000\n{traffic}\n{rest}", ""), paths)
        return [np.fromfile(path, schedule.ENTRY) for path in paths]

    return schedules


def between(entries, begin_s, end_s):
    return entries[(entries["due_ns"] >= begin_s * 1e9) & (entries["due_ns"] < end_s * 1e9)]


def test_only_the_same_seed_gives_the_same_messages(draw):
    assert draw()[0].tobytes() == draw()[0].tobytes() != draw(seed=2)[0].tobytes()


def test_each_peer_has_its_own_associations_in_order_of_time_with_dense_numbers(draw):
    for peer, entries in enumerate(draw()):
        assert set(entries["association"]) == set(range(peer, 100, 4))
        assert (np.diff(entries["due_ns"]) >= 0).all()
        for association in range(peer, 100, 4):
            numbers = entries["id"][entries["association"] == association]
            assert (numbers == np.arange(len(numbers))).all()


def test_arrivals_are_poisson_at_the_rate(draw):
    gaps = np.diff(np.sort(np.concatenate(draw())["due_ns"]))
    assert gaps.mean() == pytest.approx(200_000, rel=0.02)
    assert gaps.std() == pytest.approx(200_000, rel=0.02)


def test_popularity_follows_zipf_and_sizes_their_weights(draw):
    entries = np.concatenate(draw("sizes = [[32, 3], [1048576, 1]]"))
    counts = np.sort(np.bincount(entries["association"]))[::-1]
    assert counts[0] / counts[3] == pytest.approx(4, rel=0.1)
    assert (entries["size"] == 32).mean() == pytest.approx(0.75, abs=0.01)
    assert set(entries["stream"]) == set(range(16))


def test_a_burst_multiplies_the_rate(draw):
    entries = np.concatenate(draw("bursts = [[4.5, 1, 3]]"))
    assert len(between(entries, 4.5, 5.5)) == pytest.approx(15000, rel=0.05)
    assert len(between(entries, 5.5, 6.5)) == pytest.approx(5000, rel=0.05)


def test_idle_associations_begin_with_the_first_fault(draw):
    entries = np.concatenate(draw("idle_share = 0.3", rest="[[fault]]\nat_s = 7"))
    early, late = between(entries, 0, 7), between(entries, 7, 12)
    dormant = set(late["association"][late["flags"] == schedule.DORMANT])
    assert len(dormant) == 30
    assert set(early["association"]) == set(range(100)) - dormant


def test_churn_closes_and_at_once_opens(draw):
    entries = np.concatenate(draw(peers="churn_per_s = 50"))
    closes = np.flatnonzero(entries["kind"] == schedule.CLOSE)
    assert len(closes) == pytest.approx(600, rel=0.15)
    assert (entries["kind"][closes + 1] == schedule.OPEN).all()
    assert (entries["association"][closes + 1] == entries["association"][closes]).all()


def test_a_hot_association_takes_its_share(draw):
    counts = np.sort(np.bincount(np.concatenate(draw("skew = 0\nhot_share = 0.8"))["association"]))
    assert counts[-1] / counts.sum() == pytest.approx(0.8, abs=0.01)
    assert counts[-2] < 2 * counts[0]


def test_the_manifest_counts_each_associations_sends_under_its_own_number(tmp_path):
    text = "seed = 1\nduration_s = 2\n[peers]\ncount = 4\nassociations = 100\n"
    text += "[traffic]\noutbound_per_s = 5000\nskew = 1\n[application]\nworkers = 2\n"
    manifest = schedule.write_outbound(workload.parse(text, ""), tmp_path / "outbound")
    associations = np.fromfile(tmp_path / "outbound", schedule.ENTRY)["association"]
    assert manifest["outbound_by_association"] == np.bincount(associations, minlength=100).tolist()
