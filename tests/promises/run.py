#!/usr/bin/python3
"""Runs scenarios against a built checkout of Hitless, and judges them. Exits with 1 if a promise was broken."""
import argparse
import bisect
import collections
import concurrent.futures
import dataclasses
import json
import os
import queue
import random
import re
import shutil
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from faults import Faults
from rig import RECORD, UP, Site, now, read_records, sh
from scenarios import SCENARIOS, SETS

HERE = os.path.dirname(os.path.abspath(__file__))
STALL_LIMIT_MS = 3000
LONGEST_RTO_S = 62  # RFC 9260's RTO.Max, and some slack
# No promise forbids these.
HARMLESS = {
    "ended_by_block",
    "peer_never_transmitted",
    "dial_failed",
    "stale_primary_sent_repeat",
    "abort_from_gateway_after_close",
    "abort_from_peer_after_close",
    "abort_from_peer_in_handshake",
    "abort_from_gateway_in_handshake",
    "error_from_gateway",
}
RESTART = {"association_failed", "abort_from_peer", "abort_from_gateway"}
AFTER_ABORT = RESTART | {"in_sacked_lost_told", "in_sacked_never_seen_by_ledger"}
# A double failure excuses a reported restart. It never excuses a silent loss, an unflagged repeat, or disorder.
AFTER_DOUBLE = RESTART | {
    "application_told_lost",
    "checkpoint_lost",
    "up_not_reported",
    "down_lost_with_lineage",
    "connect_failed",
    "stall",
    "stale_primary_served_apart",
}  # the last is an association of an ended lineage, which the new primary never had
# Only one that destroys every copy excuses a loss, and only if the application is told.
# The ledger does not know what was told. It also misses the latest commits then, and finds their messages repeated.
WITHOUT_LATEST_COPY = {
    "checkpoint_never_shown_by_ledger",
    "worker_checkpoint_never_shown_by_ledger",
    "in_repeat_after_confirmed_commit_by_ledger",
}
AFTER_DESTRUCTION = {
    *AFTER_DOUBLE,
    *WITHOUT_LATEST_COPY,
    "in_sacked_lost_told",
    "out_lost_told",
    "in_kept_by_two_instances",
    "send_listed_to_two_instances",
    "in_sacked_never_seen_by_ledger",
    "in_seen_but_never_committed_by_ledger",
    "out_accepted_vanished_by_ledger",
}
PLANTED = {
    "in_sacked_lost_silently",
    "in_duplicate",
    "in_reordered",
    "in_corrupt",
    "out_lost_silently",
    "out_duplicate",
    "out_reordered",
    "out_corrupt",
    "abort_from_gateway",
    "init_from_gateway",
    "tag_changed",
    "out_tsn_rewritten",
    "stale_primary_sent_news",
    "exact_spool_lacks_message",
    "in_duplicate_from_spool",
    "name_changed",
    "waited_in_vain",
    *(f"in_{error}_by_ledger" for error in ("sacked_never_seen", "repeat_unflagged", "overtaken", "corrupt")),
    *(f"out_{error}_by_ledger" for error in ("accepted_vanished", "twice", "overtaken", "corrupt")),
}


def disturbance():
    """How long a hypervisor has kept our cores from us, on average, and where the wall clock stands."""
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    return (
        sum(int(line.split()[8]) for line in open("/proc/stat") if line.split()[0] in cores) / 100 / len(cores),
        time.time() - now(),
    )


def play(site, scenario, rng):
    site.boot()
    site.knob("load", 1)
    if scenario.peers_loss_percent:
        sh(
            f'nft \'add rule bridge rig cuts iifname "peer*" ether type ip numgen random mod 10000 < {round(scenario.peers_loss_percent * 100)} drop;'
            f'add rule bridge rig cuts oifname "peer*" ether type ip numgen random mod 10000 < {round(scenario.peers_loss_percent * 100)} drop\''
        )
    faults, played, deck, end = (
        Faults(site, rng),
        [],
        [] if scenario.seconds else scenario.faults[::-1],
        now() + scenario.seconds,
    )
    time.sleep(2)
    while now() < end if scenario.seconds else deck:
        deck = deck or rng.sample(scenario.faults, len(scenario.faults))
        before = disturbance()
        entry = faults.strike(deck.pop())
        played.append(entry)
        time.sleep(0.05)  # until the status has caught up
        if scenario.patient or now() > end:
            entry["whole_after"] = (
                round(now() - entry["end"], 2) if site.wait(site.whole, scenario.whole_within) else None
            )
        if entry.get("whole_after") is not None:
            faults.health.restore()
        time.sleep(rng.uniform(*scenario.gap))
        if drops := faults.health.take_drops():
            faults.wrong("healthy_standby_dropped", f"{len(drops)} times: {drops[0]}")
        site.reap()
        entry["epochs"] = site.epoch() - entry["epoch"]
        entry["stolen_s"], entry["clock_step_s"] = (round(b - a, 2) for a, b in zip(before, disturbance()))
        entry["wall_clock"] = round(before[1], 3)
        entry["rss_mb"] = {
            node: int(open(f"/proc/{site.procs[node].pid}/statm").read().split()[1]) >> 8 for node in site.boots
        }
        print(json.dumps(entry), file=open(f"{site.dir}/faults.jsonl", "a"))
        if entry.get("whole_after", 0) is None:
            break
    site.knob("load", 0)
    # After an outage a SACKed message can wait behind a hole until the peer's timer fills it. That is late, not lost.
    quiet = LONGEST_RTO_S if any(each["double"] for each in played) else scenario.quiet
    seen, since, limit = None, now(), now() + 120 + quiet
    while now() - since < quiet and now() < limit:
        time.sleep(0.2)
        if (count := site.records()) != seen:
            seen, since = count, now()
    if scenario.linger:
        print(int(now() * 1e9), file=open(f"{site.dir}/drained.txt", "w"))
        time.sleep(scenario.linger)
    site.reap()
    json.dump(dict(deaths=site.deaths, polls=site.polls, status=site.status), open(f"{site.dir}/watched.json", "w"))
    held = set_aside_with_the_pair(site) if scenario.sockets else []
    if not scenario.sockets:
        write_parked_sends(site)
    site.kill(sorted(site.procs, key=lambda name: name != "wire"))
    write_exact_spools(site)
    if scenario.sockets:
        write_reports_of_exec(site, held)


def set_aside_with_the_pair(site):
    """Without a contract, most of what is in doubt is among the retained reads."""
    only = ["--set-aside"] * bool(site.s.contract)
    export = site.command("a", "mailbox", "export", *only, "-a", "check").communicate()[0]
    return [line for line in export.splitlines() if line.startswith("{") and '"payload"' in line]


def write_parked_sends(site):
    """Those that a library has left among the set-aside messages, in this lineage or in an earlier one."""
    commands = (("mailbox", "export", "--set-aside", "-a", "check"), ("spool", "export")) if site.primary() else ()
    lines = "".join(site.command(site.primary(), *words).communicate()[0] for words in commands).splitlines()
    with open(f"{site.dir}/parked.txt", "w") as sends:
        for item in (json.loads(line) for line in lines if line.startswith("{") and '"held-' in line):
            if item["reason"] == "unsent":
                print(item["payload_protocol"], item["payload"], file=sends)


def write_reports_of_exec(site, lines):
    """What an operator is told: each message that is set aside."""
    with open(f"{site.dir}/aside.txt", "w") as reads, open(f"{site.dir}/unsent.txt", "w") as sends:
        for name in site.applications():
            if os.path.exists(site.aside(name)):
                lines += subprocess.check_output(
                    [site.hitless(name), "exec", "aside", "--aside", site.aside(name)], text=True
                ).splitlines()
        for item in {each["name"]: each for each in map(json.loads, lines)}.values():
            print(item["payload_protocol"], item["payload"], file=sends if item["reason"] == "unsent" else reads)


def write_exact_spools(site):
    """The lineage of each spool that a gateway has called exact, with each number of messages that it was seen to hold."""
    seen = list(site.exact_spools)
    logs = "".join(open(f"{site.dir}/{node}.log", errors="replace").read() for node in site.boots)
    whole = dict(re.findall(r"spooled: Spool (\w+) of '\w+', with (\d+) messages", logs))  # A poll may come too late.
    with open(f"{site.dir}/exact.txt", "w") as f:
        for spool, lineage, messages in seen:
            f.writelines(f"{int(lineage, 16)} {count}\n" for count in (messages, whole.get(spool, messages)))


def write_reigns(folder, scenario):
    """A reign lasts from when a node was first seen as primary of a new epoch until shortly before either may have moved on."""
    reigns, asked, followed, top = [], {}, {}, 0
    for began, ended, node, role, epoch, _ in sorted(
        json.load(open(f"{folder}/watched.json"))["polls"], key=lambda p: p[1]
    ):
        if role == "primary" and epoch > top:
            if reigns:
                # It may have taken over and stopped between two polls.
                promotion = f"Now primary, was standby. Epoch {top + 1} "
                if epoch > top + 1 and node in followed and promotion in open(f"{folder}/{node}.log").read():
                    asked[node] = followed[node]
                reigns[-1][1] = min(reigns[-1][1], asked.get(node, began)) - 0.05
            reigns.append([ended, ended, node])
            top = epoch
        elif role == "primary" and epoch == top:
            reigns[-1][1] = began
        elif role == "standby" and epoch == top:
            followed[node] = began
        asked[node] = began
    with open(f"{folder}/reigns.txt", "w") as f:
        f.writelines(
            f"{int(a * 1e9)} {int(b * 1e9)} {int(node == 'b')}\n"
            for a, b, node in reigns
            if a < b and not scenario.spare
        )  # the capture tells only two machines apart


def disagreements(polls):
    """When a primary and its standby had both been answering for 2 s, and only one of them said "protected"."""
    latest, since = {}, None
    for _, ended, node, role, epoch, protected in sorted(polls, key=lambda p: p[1]):
        latest[node] = role, epoch, protected
        if not {("primary", epoch, True), ("standby", epoch, False)} <= set(latest.values()) and not {
            ("primary", epoch, False),
            ("standby", epoch, True),
        } <= set(latest.values()):
            since = None
        elif since is None:
            since = ended
        elif ended - since > 2:
            yield since
            since = ended


def admissions(folder, peer, since, until):
    """How many associations that peer saw come up meanwhile."""
    return sum(r[8] == UP and since < r[0] / 1e9 < until for r in read_records(f"{folder}/peer{peer}.rec"))


def forge_wire(path):
    """The self-test's errors on the wire: copies of a real DATA chunk of the primary's, each spoilt in one way."""
    with open(path, "r+b") as f:
        header = list(RECORD.unpack(f.read(RECORD.size)))
        data = [r for r in RECORD.iter_unpack(f.read(header[1] * RECORD.size)) if r[8] == 13 and r[7] & 64][-1]
        spoilt = [
            {8: 16, 6: 6, 7: 64},
            {8: 16, 6: 1},
            {2: data[2] ^ 1 << 40},
            {5: data[5] ^ 1},
            {2: data[2] + 1, 7: data[7] & ~3 ^ 128},
        ]
        f.writelines(RECORD.pack(*(changes.get(i, v) for i, v in enumerate(data))) for changes in spoilt)
        header[1] += len(spoilt)
        f.seek(0)
        f.write(RECORD.pack(*header))


def unexcused_ms(fault, direction, peer, due, ms):
    """A reader that is stopped excuses the wait of its own messages, until it reads again."""
    way, who = fault.get("exempt", ("none", None))
    if way not in (None, direction) or who not in (None, peer):
        return ms
    return ms - max(0, round((fault.get("exempt_until", fault["end"]) - due) * 1000))


def judge(name, scenario, folder):
    """Lays each finding at the door of the latest fault, and prints the summary. Returns whether the promises held."""
    faults = [dict(name="(before any fault)", start=0, double=False)] + [
        json.loads(line) for line in open(f"{folder}/faults.jsonl")
    ]
    starts, counts, watched = [f["start"] - 0.05 for f in faults], {}, json.load(open(f"{folder}/watched.json"))
    at = lambda t: faults[max(0, bisect.bisect(starts, t) - 1)]
    profile = lambda peer: scenario.profiles[(peer - 1) % len(scenario.profiles)]
    for f in faults:
        f.update(
            found=collections.Counter(f.get("wrong", {}).keys()),
            examples=dict(f.get("wrong", {})),
            stalls=collections.Counter(),
        )
    for line in open(f"{folder}/check.txt"):
        kind, what, *rest = line.split()
        if kind == "count":
            counts[what] = int(rest[0])
        elif kind == "finding":
            f = at(float(rest[1]))
            if what in RESTART and int(rest[2]) >> 16 == f.get("blocked", {}).get("peer"):
                what = "ended_by_block"
            if what == "down_seen_late_by_peer" and profile(int(rest[2]) >> 16) == "quick":
                continue
            f["found"][what] += int(rest[0])
            f["examples"].setdefault(
                what, f"at {float(rest[1]) - f['start']:+.3f} s, conn={rest[2]} {' '.join(rest[3:])}"
            )
        else:
            peer, due, ms = int(rest[0]), float(rest[1]), int(rest[2])
            f = at(due + min(ms / 1000, 0.1))
            ms = min(unexcused_ms(each, what, peer, due, ms) for each in (f, at(due)))
            if peer not in f.get("exposed", ()):
                key = f"{what}/{profile(peer)}"
                f["stalls"][key] = max(f["stalls"][key], ms)
    for when, process, code in watched["deaths"]:
        at(when)["found"][f"{process}_ended_by_itself_{code}"] += 1
    for when in disagreements(watched["polls"]):
        at(when)["found"]["nodes_disagree"] += 1
    rows, notes, held = collections.defaultdict(list), [], True
    for i, f in enumerate(faults):
        f["stall"] = max(f["stalls"].values(), default=0)
        if f["stall"] > STALL_LIMIT_MS:
            f["found"]["stall"], f["examples"]["stall"] = 1, str(dict(f["stalls"]))
        if f.get("whole_after", 0) is None:
            f["found"]["never_whole_again"] = 1
        if "blocked" in f:
            f["found"]["blocked_peer_admitted"] = admissions(folder, **f["blocked"])
            f["found"]["block_ended_nothing"] = int(not f["found"]["ended_by_block"])
        if "never" in f:
            f["found"]["waited_in_vain"], f["examples"]["waited_in_vain"] = len(f["never"]), str(f["never"])
        in_wake = i and faults[i - 1]["double"] and not scenario.patient
        excused = {"stall"} if f.get("may_stall") else set()
        if f.get("copy_has_hole"):  # The script itself has put back a WAL that is damaged.
            excused.add("spool_damaged")
        if f["double"] or in_wake:
            overlapping = [f] if scenario.patient else faults[i - 1 : i + 2]
            excused |= AFTER_DESTRUCTION if any(each.get("destroys") for each in overlapping) else AFTER_DOUBLE
            excused |= WITHOUT_LATEST_COPY if scenario.wal.get("always") is False else set()
        one_abort = f.get("peer_aborts") and f["found"]["association_failed"] <= 1
        f["broken"] = sorted(set(+f["found"]) - HARMLESS - excused - (AFTER_ABORT if one_abort else set()))
        held &= not f["broken"]
        rows[f["name"] + (" [double]" if f["double"] else "")].append(f)
        if f["broken"]:
            notes.append(
                f"BROKEN by fault {i}: "
                + json.dumps({k: v for k, v in f.items() if k not in ("found", "examples", "broken")})
            )
            notes += [f"    {what} x{f['found'][what]} {f['examples'].get(what, '')}" for what in f["broken"]]
    totals = sum((f["found"] for f in faults), collections.Counter())
    lines = [
        f"{'n':>3} {'epochs':>6} {'stall ms: median':>16} {'worst':>6} {'whole s':>7} {'assocs lost':>11} {'broken':>6}  fault"
    ]
    for key, fs in sorted(rows.items()):
        stalls = sorted(f["stall"] for f in fs)
        lines.append(
            f"{len(fs):3} {sum(f.get('epochs', 0) for f in fs):6} {stalls[len(fs) // 2]:16} {stalls[-1]:6} "
            f"{max(f.get('whole_after') or 0 for f in fs):7} {sum(f['found']['association_failed'] for f in fs):11} {sum(bool(f['broken']) for f in fs):6}  {key}"
        )
    if disturbed := [
        i for i, f in enumerate(faults) if f.get("stolen_s", 0) > 0.3 or abs(f.get("clock_step_s", 0)) > 0.5
    ]:
        notes.append(f"the host itself was stopped, or its clock stepped, during faults {disturbed}")
    if not counts.get("in_seen_sacked") or not counts.get("out_seen_sacked"):
        held, notes = False, [*notes, "the records are empty"]
    if name == "selftest":
        held, notes = PLANTED <= set(totals), [f"planted and missed: {sorted(PLANTED - set(totals))}"]
    lines += [
        f"counts: {counts}",
        f"findings: {dict(totals)}",
        *notes,
        f"{'PASS' if held else 'FAIL'} {os.path.basename(folder)}: {len(faults) - 1} faults",
    ]
    json.dump(dict(held=held, counts=counts, faults=faults), open(f"{folder}/result.json", "w"))
    print("\n".join(lines), file=open(f"{folder}/summary.txt", "w"))
    print("\n".join(lines), flush=True)
    return held


def changed(name, settings):
    return dataclasses.replace(SCENARIOS[name], **{k: eval(v, {}) for k, v in (s.split("=", 1) for s in settings)})


def commit_of(checkout):
    said = subprocess.run(
        ["git", "-C", checkout, "describe", "--always", "--dirty", "--exclude=*"], capture_output=True, text=True
    )
    return said.stdout.strip() or "unknown"


def run(args, name, settings, cores):
    """Plays one scenario in namespaces of its own, and judges it."""
    folder, pinned = f"{args.out}/{name}{args.tag}-{args.seed}", ["taskset", "-c", ",".join(map(str, cores))]
    scenario = changed(name, settings)
    os.makedirs(folder, exist_ok=args.again)  # never over an earlier result
    inner = [
        sys.executable,
        "-B",
        f"{HERE}/run.py",
        args.product,
        args.out,
        f"--inside={name}",
        f"--seed={args.seed}",
        f"--old={args.old or args.product}",
        *(f"--set={s}" for s in settings),
    ]
    if not args.again:
        versions = dict(commit=commit_of(args.product), old=commit_of(args.old) if scenario.old else None)
        json.dump(
            dict(**versions, scenario=name, settings=settings, seed=args.seed, cores=len(cores)),
            open(f"{folder}/run.json", "w"),
        )
    if (
        not args.again
        and subprocess.run(
            [*pinned, "unshare", "--pid", "--mount", "--net", "--fork", "--kill-child", "--mount-proc", *inner],
            cwd=folder,
        ).returncode
    ):
        print(f"ERROR {os.path.basename(folder)}: the run did not finish", flush=True)
        return False
    if name == "selftest" and not args.again:
        forge_wire(f"{folder}/wire.rec")
    write_reigns(folder, scenario)
    subprocess.run(
        [*pinned, "prlimit", f"--data={8 << 30}", f"{args.out}/bin/check", folder]
        + [f"contract={scenario.contract or 'none'}"]
        + [f"mode={scenario.mode}", f"style={scenario.sockets}", f"relays={scenario.application == 'relays':d}"],
        stdout=open(f"{folder}/check.txt", "w"),
        check=True,
    )
    if not scenario.sockets:
        ledger = [sys.executable, "-B", f"{HERE}/ledger.py", folder, scenario.mode, "--findings"]
        subprocess.run([*pinned, *ledger], stdout=open(f"{folder}/check.txt", "a"), check=True)
    passed = judge(name, scenario, folder)
    for entry in os.scandir(folder):
        if entry.name.startswith(("state-", "old-", "disk-", "images")) or entry.name == "run":
            shutil.rmtree(entry)
        elif entry.name.endswith(".rec") and (args.keep == "none" or (passed and args.keep == "failed")):
            os.remove(entry)
    return passed


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("product", type=os.path.abspath, help="a checkout, with build/bin and build/lib")
    parser.add_argument("out", type=os.path.abspath, help="where the programs and one folder for each run go")
    parser.add_argument(
        "scenarios", nargs="*", default=["quick"], help=f"sets: {' '.join(SETS)}; scenarios: {' '.join(SCENARIOS)}"
    )
    parser.add_argument(
        "--old", type=os.path.abspath, help="a built checkout of an earlier version, for the scenarios that mix two"
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--set", action="append", default=[], metavar="FIELD=VALUE", help="a field of Scenario, as a Python literal"
    )
    parser.add_argument("--tag", default="", help="added to the folder's name")
    parser.add_argument("--keep", choices=["none", "failed", "all"], default="failed", help="whose records to keep")
    parser.add_argument(
        "--jobs", type=int, default=1, help="sites side by side, which share out the cores; a `big` scenario runs alone"
    )
    parser.add_argument("--again", action="store_true", help="run nothing, but judge the kept records again")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    args = parser.parse_intermixed_args()
    if args.inside:
        scenario = changed(args.inside, args.set)
        site = Site(scenario, dict(new=args.product, old=args.old), f"{args.out}/bin", os.getcwd(), args.seed)
        try:
            return play(site, scenario, random.Random(args.seed))
        finally:
            for node in site.boots:
                site.freeze_disk(node, False)  # or its gateway could never die
    subprocess.run(["make", "-s", "-j4", "-C", HERE, f"PRODUCT={args.product}", f"BIN={args.out}/bin"], check=True)
    if args.old:
        old = f"{args.out}/bin/old"
        subprocess.run(["make", "-s", "-C", HERE, f"PRODUCT={args.old}", f"BIN={old}", f"{old}/app"], check=True)
    names = {
        name: settings + args.set for word in args.scenarios for name, settings in SETS.get(word, {word: []}).items()
    }
    if left_out := [name for name in names if SCENARIOS[name].old and not args.old]:
        print(f"left out, for want of --old: {' '.join(left_out)}", flush=True)
        names = {name: settings for name, settings in names.items() if name not in left_out}
    cores, shares, results = sorted(os.sched_getaffinity(0)), queue.Queue(), {}
    for i in range(args.jobs):
        shares.put(cores[i * len(cores) // args.jobs : (i + 1) * len(cores) // args.jobs])

    def on_a_share(name):
        share = shares.get()
        try:
            return run(args, name, names[name], share)
        finally:
            shares.put(share)

    small = [name for name in names if not SCENARIOS[name].big]
    with concurrent.futures.ThreadPoolExecutor(args.jobs) as pool:
        results.update(zip(small, pool.map(on_a_share, small)))
    results.update((name, run(args, name, names[name], cores)) for name in names if name not in results)
    failed = [name for name, passed in results.items() if not passed]
    print(
        f"{len(results) - len(failed)} of {len(results)} passed" + (f"; failed: {' '.join(failed)}" if failed else "")
    )
    sys.exit(bool(failed))


if __name__ == "__main__":
    main()
