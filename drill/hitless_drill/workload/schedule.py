"""Draws what each player will send and when, in the format of reference-peer/README.md."""

import itertools
import math

import numpy as np

ENTRY = np.dtype(
    [
        ("due_ns", "<i8"),
        ("id", "<u8"),
        ("association", "<u4"),
        ("size", "<u4"),
        ("protocol", "<u4"),
        ("stream", "<u2"),
        ("kind", "u1"),
        ("flags", "u1"),
    ]
)
SEND, OPEN, CLOSE = 1, 2, 3
DORMANT = 2

_SLICE_S = 5  # Drawn a slice at a time, so that a long run needs no more memory than a short one.
_RANKS, _INBOUND, _OUTBOUND, _CHURN = range(4)  # Independent streams of random numbers.


def write_inbound(workload, paths):
    """Writes one schedule for each peer, and returns the number of messages in all."""
    source = _Source(workload, workload.traffic.inbound_per_s, _INBOUND)
    churn = np.random.default_rng([workload.seed, _CHURN])
    for path in paths:
        path.write_bytes(b"")
    for begin, end in _slices(workload):
        entries = _merge(source.draw(begin, end), _draw_churn(workload.peers, churn, begin, end))
        peers = (entries["association"] % len(paths)).astype(np.uint16)
        ends = np.cumsum(np.bincount(peers, minlength=len(paths)))
        for path, share in zip(paths, np.split(entries.take(np.argsort(peers, kind="stable")), ends)):
            with open(path, "ab") as file:
                share.tofile(file)
    return source.messages


def write_outbound(workload, path):
    """Writes the application's schedule, and returns the number of its messages as the manifest has it."""
    source = _Source(workload, workload.traffic.outbound_per_s, _OUTBOUND)
    with open(path, "wb") as file:
        for begin, end in _slices(workload):
            source.draw(begin, end).tofile(file)
    counts = source.drawn[np.argsort(_by_rank(workload))]  # The source counts by rank.
    by_association = {"outbound_by_association": counts.tolist()} if workload.application.workers > 1 else {}
    return {"outbound": source.messages} | by_association


def hot_association(workload):
    return int(_by_rank(workload)[0]) if workload.traffic.hot_share else None


def shares_of_peers(workload):
    weights = _weights(workload)
    return np.bincount(_by_rank(workload) % workload.peers.count, weights / weights.sum(), workload.peers.count)


def _by_rank(workload):
    return np.random.default_rng([workload.seed, _RANKS]).permutation(workload.peers.associations)


def _weights(workload):
    traffic = workload.traffic
    weights = np.arange(1, workload.peers.associations + 1, dtype=float) ** -float(traffic.skew)
    if traffic.hot_share and len(weights) > 1:
        weights[0] = weights[1:].sum() * traffic.hot_share / (1 - traffic.hot_share)
    return weights


def _first_fault_s(workload):
    return min((fault.at_s for fault in workload.fault), default=math.inf)


def _slices(workload):
    """Spans of time within which neither the rate nor the set of senders changes."""
    edges = {*range(0, math.ceil(workload.duration_s), _SLICE_S), _first_fault_s(workload), workload.duration_s}
    for at_s, for_s, _ in workload.traffic.bursts:
        edges |= {at_s, at_s + for_s}
    return itertools.pairwise(sorted(edge for edge in edges if edge <= workload.duration_s))


def _arrivals(random, per_s, begin, end):
    """A Poisson process: its count is Poisson, and given the count its times are uniform."""
    times = random.uniform(begin * 1e9, end * 1e9, random.poisson(per_s * (end - begin)))
    return np.sort(times.astype(np.int64))


class _Source:
    """The messages of one direction. An association is as popular in one direction as in the other."""

    def __init__(self, workload, per_s, stream):
        count = workload.peers.associations
        self._workload = workload
        self._per_s = per_s
        self._random = np.random.default_rng([workload.seed, stream])
        self._by_rank = _by_rank(workload)
        self._weights = _weights(workload)
        self._never_idle = count - round(count * workload.traffic.idle_share)  # The idle ones have the last ranks.
        self.drawn = np.zeros(count, np.int64)

    @property
    def messages(self):
        return int(self.drawn.sum())

    def draw(self, begin, end):
        workload, random = self._workload, self._random
        senders = len(self._weights) if begin >= _first_fault_s(workload) else self._never_idle
        if senders == 0:
            return np.zeros(0, ENTRY)
        factor = math.prod(times for at_s, for_s, times in workload.traffic.bursts if at_s <= begin < at_s + for_s)
        due = _arrivals(random, self._per_s * factor, begin, end)
        ranks = self._choose(self._weights[:senders], len(due))
        associations, numbers = self._by_rank[ranks], self._number(ranks)
        sizes, weights = np.array(workload.traffic.sizes).T
        entries = np.zeros(len(due), ENTRY)
        entries["kind"] = SEND
        entries["due_ns"] = due
        entries["association"] = associations
        entries["id"] = numbers
        entries["size"] = sizes[self._choose(weights, len(due))]
        entries["stream"] = random.integers(workload.peers.streams, size=len(due))
        entries["protocol"] = 1 + (associations + 7 * numbers) % 65521  # The judge knows this formula.
        entries["flags"] = np.where(ranks >= self._never_idle, DORMANT, 0)  # The first fault may be held up.
        return entries

    def _choose(self, weights, count):
        chosen = np.repeat(np.arange(len(weights)), self._random.multinomial(count, weights / weights.sum()))
        self._random.shuffle(chosen)
        return chosen

    def _number(self, ranks):
        """Numbers each association's messages 0, 1, 2 and so on."""
        counts = np.bincount(ranks, minlength=len(self.drawn))
        order = np.argsort(ranks.astype(np.min_scalar_type(len(counts))), kind="stable")
        numbers = np.empty(len(ranks), np.int64)
        numbers[order] = np.arange(len(ranks)) + np.repeat(self.drawn - (np.cumsum(counts) - counts), counts)
        self.drawn += counts
        return numbers


def _draw_churn(peers, random, begin, end):
    due = _arrivals(random, peers.churn_per_s, begin, end)
    entries = np.zeros(2 * len(due), ENTRY)
    entries["due_ns"] = due.repeat(2)
    entries["association"] = random.integers(peers.associations, size=len(due)).repeat(2)
    entries["kind"] = np.tile([CLOSE, OPEN], len(due))
    return entries


def _merge(entries, others):
    return np.insert(entries, np.searchsorted(entries["due_ns"], others["due_ns"]), others) if len(others) else entries
