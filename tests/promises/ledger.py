#!/usr/bin/python3
"""A second judge of a run's records: ledger.py FOLDER plain|twin|worker [--findings]

It shares no code with check.cc, knows no faults, and excuses nothing. It accounts for every message and every send.

A commit *stands* if it was accepted, if anybody was shown its checkpoint, or if one of its sends was on the wire. It is
*kept* if it stands, or if its process went on to `Lost`. Otherwise it is in doubt.
"""

import collections
import dataclasses
import itertools
import json
import os
import struct
import sys

# These are as in common.h.
Record = collections.namedtuple("Record", "time id aux conn len hash stream flags type name")
LAYOUT = struct.Struct("3Q3IH2BQ")
SEND, RECEIVE, DIAL, UP, DOWN, FAILED, ACCEPTED, RESUMED, DEPOSED, LOST, COMMIT, REFUSED = range(1, 13)
DATA, ACK, GAP, OTHER, INHERITED, SPOOLED, SPOOL_END, DIAL_FAILED = range(13, 21)
RELEASED, EXITED = 25, 26
SEEN, NEVER_SENT, EXACT, FROM_SPOOL = 1, 4, 64, 128
LAST, FIRST, FROM_GATEWAY = 1, 2, 64
UNORDERED, CHURN_PORTS = 0x8000, 30000


def read(path):
    with open(path, "rb") as file:
        count = LAYOUT.unpack(file.read(LAYOUT.size).ljust(LAYOUT.size, b"\0"))[1]
        return map(Record._make, LAYOUT.iter_unpack(file.read(count * LAYOUT.size)))


class Flow:
    """The DATA chunks of one direction of an association, and when each was first SACKed."""

    def __init__(self):
        self.chunks, self.open, self.sacked = {}, set(), {}

    def carry(self, tsn, chunk):
        is_probe = chunk.len <= 1 and chunk.flags & (FIRST | LAST) == FIRST | LAST
        if tsn not in self.chunks and not is_probe:
            self.chunks[tsn] = chunk
            self.open.add(tsn)

    def acknowledge(self, low, high, time):
        for tsn in [tsn for tsn in self.open if (tsn - low) % 2**32 <= (high - low) % 2**32]:
            self.open.remove(tsn)
            self.sacked[tsn] = time

    def sacked_whole(self, tsn):
        """When the message that begins there had been SACKed to its end, if it ever was."""
        when = 0
        while tsn in self.sacked:
            when = max(when, self.sacked[tsn])
            if self.chunks[tsn].flags & LAST:
                return when
            tsn = (tsn + 1) % 2**32


def wire(path):
    """The ids that were on the wire, and when each was SACKed whole. Both are pairs: inbound, and then outbound."""
    flows = collections.defaultdict(Flow)
    for r in read(path):
        out, tsn = bool(r.flags & FROM_GATEWAY), r.aux & 0xFFFFFFFF
        if r.type == DATA:
            flows[r.conn, out].carry(tsn, r)
        elif r.type == ACK:
            flows[r.conn, not out].acknowledge(tsn - 2**30, tsn, r.time)
        elif r.type == GAP:
            flows[r.conn, not out].acknowledge(r.id >> 32, r.id & 0xFFFFFFFF, r.time)
    on_wire, sacked = (set(), set()), ({}, {})
    for (_, out), flow in flows.items():
        for tsn, chunk in flow.chunks.items():
            if chunk.flags & FIRST:
                on_wire[out].add(chunk.id)
                if when := flow.sacked_whole(tsn):
                    sacked[out][chunk.id] = when
    return on_wire, sacked


@dataclasses.dataclass(eq=False)
class Tenure:
    """One spell of one process as an owner."""

    process: str
    resumed: Record
    accepted: int = 0  # the last commit that was confirmed to it
    accepted_at: int = 0
    shown: int = 0  # the last that anybody else has seen take effect
    end: str = "died"
    lineage: int | None = None
    stamps: bool | None = None  # whether a worker has put its checkpoints on associations that stayed up

    @property
    def number(self):
        return self.resumed.len

    def __str__(self):
        return f"{self.process}/{self.number} ({self.end}, {self.accepted} accepted, {self.shown} shown)"


@dataclasses.dataclass(eq=False)
class Act:
    """A message or a notice that was read, or a send, with the commit that covers it."""

    record: Record
    tenure: Tenure
    commit: int | None = None
    released_at: int | None = None

    @property
    def spooled(self):
        return bool(self.record.flags & FROM_SPOOL)

    @property
    def confirmed(self):
        return self.commit is not None and self.commit <= self.tenure.accepted

    @property
    def stands(self):
        return self.confirmed or self.commit is not None and self.commit <= self.tenure.shown

    def __str__(self):
        return f"{self.tenure} at {self.record.time / 1e9:.3f} with flags {self.record.flags}"


class Ledger:
    def __init__(self, folder, mode):
        self.mode, self.commits = mode, mode != "plain"
        self.found, self.counts, self.longest_wait = collections.defaultdict(list), collections.Counter(), 0
        (_, self.out_on_wire), (self.in_sacked, self.out_sacked) = wire(f"{folder}/wire.rec")
        self.sent_in, self.got_out, self.down_at_peer = {}, collections.defaultdict(list), set()
        self.reads, self.sends, self.notices = collections.defaultdict(list), {}, collections.defaultdict(list)
        self.open_dials, self.open_connects, self.down_at_application = {}, [], {}
        self.tenures, self.checkpoints = {}, []  # A checkpoint is the record that shows it, and who was shown.
        for name in sorted(os.listdir(folder)):
            if name.endswith(".rec") and name.startswith("peer"):
                self.enter_peer(read(f"{folder}/{name}"))
            elif name.endswith(".rec") and name != "wire.rec":
                self.enter_application(name, list(read(f"{folder}/{name}")))

    def find(self, what, record, text=""):
        self.found[what].append((record.time / 1e9, f"conn={record.conn} id={record.id:x} {text}"))

    def enter_peer(self, records):
        for r in in_order(records):
            if r.type == SEND:
                self.sent_in[r.id] = r
            elif r.type == RECEIVE:
                self.got_out[r.id].append(r)
            elif r.type == DIAL:
                self.open_dials[r.conn] = r
            elif r.type == DOWN:
                self.down_at_peer.add(r.conn)
            if r.type in (UP, DOWN):
                self.open_dials.pop(r.conn, None)

    def enter_application(self, process, records):
        tenure, uncommitted, unreleased = None, [], []
        answered = {r.conn for r in records if r.type in (UP, DIAL_FAILED)}
        self.open_connects += [(process, r) for r in records if r.type == DIAL and r.conn not in answered]
        for r, following in zip(in_order(records), [*records[1:], None]):
            if tenure and r.type in (UP, INHERITED, DOWN) and 0 < r.conn & 0xFFFF < CHURN_PORTS:
                tenure.stamps = r.type != DOWN and tenure.stamps is not False
            if r.type == DOWN and r.conn:
                self.down_at_application[r.conn] = r
            if r.type == RESUMED:
                tenure, uncommitted = self.tenures.setdefault(r.len, Tenure(process, r)), []
            if r.type in (RESUMED, INHERITED, SPOOLED):
                self.checkpoints.append((r, tenure))
            if r.type == SPOOLED:
                unreleased = []
                self.counts["spools"] += 1
            elif r.type in (RECEIVE, SEND, FAILED):
                act = self.enter_act(r, tenure)
                (unreleased if act.spooled else uncommitted).append(act)
            elif r.type == COMMIT and following and following.type == REFUSED:
                uncommitted = [act for act in uncommitted if act.record.type != SEND]
            elif r.type == COMMIT:
                while uncommitted:
                    uncommitted.pop().commit = r.aux
            elif r.type in (ACCEPTED, EXITED):
                tenure.accepted, tenure.accepted_at = r.id, r.time
            elif r.type in (LOST, DEPOSED) and tenure and tenure.end == "died":
                tenure.end = "lost" if r.type == LOST else "deposed"
            elif r.type == RELEASED:
                while unreleased:
                    unreleased.pop().released_at = r.time

    def enter_act(self, r, tenure):
        act = Act(r, tenure)
        if r.type == SEND:
            self.sends[r.id] = act
        else:
            (self.reads if r.type == RECEIVE else self.notices)[r.id].append(act)
        if r.type == RECEIVE and not act.spooled:
            tenure.lineage = r.name >> 48
        return act

    def judge(self):
        for r, _ in self.checkpoints:
            if source := self.tenures.get(r.id):
                source.shown = max(source.shown, r.aux)
        self.judge_lost_checkpoints()
        if self.commits:
            self.credit_sends_on_the_wire()
            self.judge_old_checkpoints()
        self.judge_inbound()
        self.judge_outbound()
        for dial in self.open_dials.values():
            self.find("open_dial", dial)
        for process, connect in self.open_connects:  # Only the last owner is known to have lived for its answer.
            if process == self.tenures[max(self.tenures)].process:
                self.find("open_connect", connect)
        for conn in self.down_at_application.keys() - self.down_at_peer - self.open_dials.keys():
            self.find("open_at_the_peer", self.down_at_application[conn])

    def judge_lost_checkpoints(self):
        """Each accepted checkpoint must reach somebody, live or in a spool, unless its process has kept it."""
        tenures = self.tenures.values()
        last = max((t for t in tenures if t.accepted), key=lambda t: t.number, default=None)
        for t in tenures:
            if t.shown >= t.accepted or t.end == "lost":
                continue
            acceptance = t.resumed._replace(time=t.accepted_at)
            if self.mode == "twin" and t is not last:
                self.find("checkpoint_never_shown", acceptance, t)
            has_ended = any(u.lineage not in (None, t.lineage) and u.number > t.number for u in tenures)
            if self.mode == "worker" and t.stamps and t.lineage and has_ended:
                self.find("worker_checkpoint_never_shown", acceptance, t)

    def credit_sends_on_the_wire(self):
        for id in self.sends.keys() & self.out_on_wire:
            act = self.sends[id]
            if act.commit is None:
                self.find("out_refused_send_was_sent", act.record)
            else:
                act.tenure.shown = max(act.tenure.shown, act.commit)

    def judge_old_checkpoints(self):
        """A checkpoint that a twin is handed must not be older than one that had been accepted."""
        for r, to in self.checkpoints if self.mode == "twin" else ():
            source, spooled = self.tenures.get(r.id), r.type == SPOOLED
            # A paused twin may take a stale `Resumed`, but no commit of its is then accepted.
            if source in (None, to) or not (r.flags & EXACT if spooled else to.accepted):
                continue
            for t in self.tenures.values():
                is_later = t.accepted > r.aux if t is source else source.number < t.number < to.number and t.accepted
                if is_later and t.lineage in (None, r.name >> 48 if spooled else to.lineage):
                    self.find("commit_undone", r, f"{to} got {r.id}/{r.aux}, after {t}")

    def counts_as_read(self, act):
        kept_at_a_loss = act.commit is not None and act.tenure.end == "lost"
        return act.spooled or not self.commits or act.stands or kept_at_a_loss

    def judge_inbound(self):
        latest = {}  # on each stream
        for id, sent in self.sent_in.items():
            acts = sorted(self.reads.get(id, ()), key=lambda act: act.record.time)
            self.counts["in_sacked"] += id in self.in_sacked
            if not acts:
                if id in self.in_sacked:
                    self.find("in_sacked_never_seen", sent, f"SACKed at {self.in_sacked[id] / 1e9:.3f}")
                elif sent.conn not in self.down_at_peer:
                    self.find("open_in_unsacked", sent)
                continue
            self.judge_reads(sent, acts)
            first, before = acts[0].record, latest.get((sent.conn, sent.stream))
            if id in self.in_sacked and not acts[0].spooled:
                self.longest_wait = max(self.longest_wait, (first.time - self.in_sacked[id]) / 1e9)
            if before and first.time < before.time and not sent.stream & UNORDERED:
                self.find("in_overtaken", before, f"with flags {before.flags}, by {id:x}, read by {acts[0]}")
            else:
                latest[sent.conn, sent.stream] = first
        for id in self.reads.keys() - self.sent_in.keys():
            self.find("in_phantom", self.reads[id][0].record)

    def judge_reads(self, sent, acts):
        self.counts["in_from_spool"] += any(act.spooled for act in acts)
        if any((a.record.hash, a.record.len, a.record.stream) != (sent.hash, sent.len, sent.stream) for a in acts):
            self.find("in_corrupt", sent)
        if len({act.record.name for act in acts}) > 1:
            self.find("in_name_changed", acts[-1].record)
        counted = [act for act in acts if self.counts_as_read(act)]
        if not counted and any(act.commit and act.tenure.end == "died" for act in acts):
            self.counts["in_commit_in_doubt"] += 1
        elif not counted:
            self.find("in_seen_but_never_committed", acts[-1].record, acts[-1])
        for index in range(1, len(counted)):
            if what := self.fault_of_repeat(counted[:index], counted[index]):
                self.find(what, counted[index].record, f"{counted[index - 1]}, then {counted[index]}")
            else:
                self.counts["in_repeat_flagged"] += 1

    def fault_of_repeat(self, earlier, again):
        """A message may come again only with a flag, and only if nobody was told that its end had been recorded."""
        last = earlier[-1]
        if any(act.released_at and act.released_at < again.record.time for act in earlier):
            return "in_repeat_after_release"
        if self.commits and last.stands and again.stands:
            return "in_committed_twice"
        if self.commits and any(act.confirmed for act in earlier):
            return "in_repeat_after_confirmed_commit"
        if not again.record.flags & SEEN:
            return "in_repeat_unflagged"
        if last.spooled:
            return None if again.spooled else "in_live_after_spool"
        keeps_its_commit = self.commits or last.tenure.end == "lost"
        if again.spooled and last.tenure.process == again.tenure.process and keeps_its_commit:
            return "in_spool_repeats_own_commit"
        if again.spooled and self.commits and last.stands and again.record.flags & EXACT:
            return "in_exact_spool_repeats_commit"

    def was_accepted(self, send):
        if not self.commits:
            return send.record.id <= send.tenure.accepted
        # After `Lost`, a spool's checkpoint may be the instance's own report of later commits.
        return send.stands and (send.tenure.end != "lost" or send.confirmed or send.record.id in self.out_on_wire)

    def judge_outbound(self):
        latest = collections.Counter()  # for each tenure, on each stream
        for id, send in sorted(self.sends.items()):
            r, got, listed = send.record, self.got_out.get(id, ()), self.notices.get(id, ())
            self.counts["out_accepted"] += self.was_accepted(send)
            self.counts["out_listed"] += bool(listed)
            if id in self.out_on_wire and any(notice.record.flags & NEVER_SENT for notice in listed):
                self.find("out_never_sent_was_sent", r, send.tenure)
            if not got:
                unread_by_the_peer = id in self.out_sacked and r.conn in self.down_at_peer
                if self.was_accepted(send) and not listed and not unread_by_the_peer:
                    self.find("out_accepted_vanished", r, f"commit {send.commit} of {send.tenure}")
                continue
            if len(got) > 1:
                self.find("out_twice", got[1])
            if got[0].hash != r.hash:
                self.find("out_corrupt", r)
            stream = r.conn, r.stream, send.tenure
            if latest[stream] > got[0].time and not r.stream & UNORDERED:
                self.find("out_overtaken", r)
            latest[stream] = max(latest[stream], got[0].time)
        for id in self.got_out.keys() - self.sends.keys():
            self.find("out_phantom", self.got_out[id][0])


def in_order(records):
    """The order of one log's reads counts, whatever their times say."""
    clock = 0
    for r in records:
        if r.type == RECEIVE:
            clock = max(clock + 1, r.time)
            r = r._replace(time=clock)
        yield r


def account(folder, mode):
    """Each finding has its number, the time and the description of the first, and the time of the last."""
    ledger = Ledger(folder, mode)
    ledger.judge()
    found = {what: [len(cases), *min(cases), max(cases)[0]] for what, cases in ledger.found.items()}
    return dict(counts=+ledger.counts, longest_wait=round(ledger.longest_wait, 1), found=found)


def print_findings(folder, mode):
    """In the form of check.cc, for run.py. What is merely still open at the end is left to that."""
    ledger = Ledger(folder, mode)
    ledger.judge()
    for what, cases in ledger.found.items():
        for _, tenth in itertools.groupby(sorted(cases), key=lambda case: int(10 * case[0])):
            (time, text), *others = tenth
            if not what.startswith("open_"):
                print("finding", f"{what}_by_ledger", 1 + len(others), f"{time:.6f}", text.removeprefix("conn="))


if __name__ == "__main__" and "--findings" in sys.argv:
    print_findings(*sys.argv[1:3])
elif __name__ == "__main__":
    result = account(*sys.argv[1:3])
    print(json.dumps(result, indent=1))
    sys.exit(bool(result["found"]))
