#!/usr/bin/python3
"""Plays random overlapping faults on the site of this rig, and has check.cc and ledger.py judge each run.

The seed draws the application, the peers, the settings and the faults. A run ends when the ledger misses nothing and
the pair is whole, or when its patience is over. It prints one line of JSON, and keeps its records if it has failed.
"""

import argparse
import collections
import concurrent.futures
import dataclasses
import json
import os
import random
import shutil
import subprocess
import sys
import time

import ledger
import rig
import run
from faults.storm import OverlappingSteps, Storm
from rig import now
from scenarios import common, sealing, shards

# What the ledger finds while messages are still on their way.
MISSING = {
    "in_sacked_never_seen",
    "in_seen_but_never_committed",
    "out_accepted_vanished",
    "open_in_unsacked",
    "open_dial",
    "open_connect",
    "open_at_the_peer",
    "checkpoint_never_shown",
}
FAULTS = "off", "crash", "stop", "ask", "sever", "swap"
# A peer repeats a COOKIE ECHO of an ended lineage, which gets no answer, until its own limit. That takes this long.
SECONDS_FOR_A_DIAL = 400
FAILURES = "found", "checker", "deaths", "in_vain", "wrong", "unsettled"


class Site(rig.Site):
    """Its load is light, so all share the cores. Its cuts may overlap, so they are counted."""

    cuts = collections.Counter()

    def cores_of(self, name):
        return self.cores

    def cut(self, mute=(), deaf=(), verb="add"):
        for key in [("mute", port) for port in mute] + [("deaf", port) for port in deaf]:
            self.cuts[key] += 1 if verb == "add" else -1
        lines = [f"flush set bridge rig {way}" for way in ("mute", "deaf")]
        lines += [f'add element bridge rig {way} {{ "{port}" }}' for way, port in +self.cuts]
        subprocess.run(["nft", "; ".join(lines)], check=True)


def draw(args, rng):
    """The scenario, and the flavour of its storms."""
    choice = rng.choice
    flavour, cold_start = choice(["", "disks", "spare", "spools", "spools", "spools"]), choice([750, 750, 3000])
    fields = dict(peers=3, associations=12, churners=0, rate=400, disk_mb=700, config=common.COLD)
    if not args.script:
        fields |= dict(
            churners=choice([0, 1]),
            application=choice(["plain", "twins", "remote twins", "workers", "relays"]),
            profiles=choice([("tuned", "carrier"), ("tuned", "carrier", "quick"), ("quick", "tuned", "stock")]),
            config=f"[failover]\ncold_start_after_ms = {cold_start}",
            poll_ms=100 if cold_start == 750 else choice([100, 1000]),
            receive_buffer=choice([0, common.SMALL, common.SMALL]),
            slow_disk=choice([(), (), (2, 200), (8, 50)]),
            wal=choice([{}, {}, {"slack": 1 << 20}]),
            steering=choice(["adoption", "adoption", "shadowing"]),
            process=choice(["", "", "", shards.SIDE_BY_SIDE]),
            peers_loss_percent=choice([0, 0, 1]),
            etcd=rng.random() < 0.25,
        )
        fields["spare"] = flavour == "spare" and fields["application"] != "twins"
        fields["connects"] = choice([0, 3]) if fields["application"] == "plain" else 0
    fields |= {key: eval(value, vars(common)) for key, value in (each.split("=", 1) for each in args.set)}
    return common.Scenario([], **fields), flavour


def strike(site, steps, args, flavour):
    for _ in range(1 if args.script else args.storms):
        steps.entry = dict(name="storm", start=now(), double=True)
        steps.look()
        steps.mark()
        if args.script:
            steps.do(*map(str.strip, args.script.split(";")))
        else:
            Storm(steps, flavour, args.wipes).play(steps.rng.randint(8, 18))
            site.wait(site.whole, steps.rng.choice([0, 0, 12, 12, 12]))
        with open(f"{site.dir}/faults.jsonl", "a") as file:
            print(json.dumps(steps.entry | dict(end=now())), file=file)
    for command in steps.commands:
        command.kill()


def settle(site, patience):
    """Returns whether the pair became whole, with nothing missing."""
    began, pause, limit = now(), 2, patience
    while now() < began + limit:
        site.wait(lambda: False, pause)
        missing = MISSING & ledger.account(site.dir, site.s.mode)["found"].keys()
        if not missing and site.whole():
            return True
        pause, limit = min(1.5 * pause, 10), SECONDS_FOR_A_DIAL if missing == {"open_dial"} else patience
    return False


def play(args):
    rng = random.Random(args.seed)
    scenario, flavour = draw(args, rng)
    site = Site(scenario, dict(new=args.product, old=args.old), f"{args.out}/bin", os.getcwd(), args.seed)
    site.boot()
    site.knob("load", 1)
    if loss := scenario.peers_loss_percent:
        rig.sh(f"nft 'add rule bridge rig cuts iifname \"peer*\" ether type ip numgen random mod 100 < {loss} drop'")
    time.sleep(1)
    strike(site, OverlappingSteps(site, rng), args, flavour)
    time.sleep(1)
    site.knob("load", 0)
    settled = settle(site, args.patience)
    with open("watched.json", "w") as file:
        json.dump(dict(deaths=site.deaths, polls=site.polls, status=site.status, settled=settled), file)
    if not settled:
        rig.sh("ls -lR disk-?/state > disks.txt || true")  # A file may go meanwhile.
    run.write_parked_sends(site)
    site.kill(sorted(site.procs, key=lambda name: name != "wire"))
    run.write_exact_spools(site)


def findings_of_the_checker(args, scenario, folder):
    """Those that a double failure does not excuse."""
    run.write_reigns(folder, scenario)
    options = [f"mode={scenario.mode}", f"relays={scenario.application == 'relays':d}"]
    with open(f"{folder}/check.txt", "w") as file:
        subprocess.run([f"{args.out}/bin/check", folder, *options], stdout=file, check=True)
    found = collections.Counter()
    for kind, what, *rest in map(str.split, open(f"{folder}/check.txt")):
        if kind == "finding" and what not in run.HARMLESS | run.AFTER_DOUBLE:
            found[what] += int(rest[0])
    return found


def judge(args, scenario, folder):
    verdict, watched = ledger.account(folder, scenario.mode), json.load(open(f"{folder}/watched.json"))
    verdict |= dict(
        checker=findings_of_the_checker(args, scenario, folder),
        deaths=watched["deaths"],
        in_vain=[what for line in open(f"{folder}/faults.jsonl") for what in json.loads(line).get("never", ())],
        wrong=[what for line in open(f"{folder}/faults.jsonl") for what in json.loads(line).get("wrong", {}).items()],
        unsettled=not watched["settled"],
        faults=sum(line.split()[1] in FAULTS or line.endswith("full\n") for line in open(f"{folder}/steps.txt")),
    )
    return verdict | dict(failed=any(verdict[key] for key in FAILURES))


def run_one(args, seed):
    """Returns whether it passed."""
    (scenario, flavour), folder = draw(args, random.Random(seed)), f"{args.out}/overlap-{seed}"
    os.makedirs(folder)
    with open(f"{folder}/run.json", "w") as file:
        json.dump(dict(commit=run.commit_of(args.product), scenario=dataclasses.asdict(scenario)), file)
    inside = [*"unshare --pid --mount --net --fork --kill-child --mount-proc".split(), sys.executable, "-B"]
    inside += [os.path.abspath(__file__), args.product, args.out, "--inside", f"--seed={seed}"]
    inside += [f"--{key}={getattr(args, key)}" for key in ("storms", "script", "patience", "old")]
    inside += ["--wipes"] * args.wipes
    finished = subprocess.call(inside + [f"--set={each}" for each in args.set], cwd=folder) == 0
    verdict = judge(args, scenario, folder) if finished else dict(failed=True, unfinished=True)
    verdict |= dict(name=args.name, seed=seed, flavour=flavour, application=scenario.application, etcd=scenario.etcd)
    with open(f"{folder}/verdict.json", "w") as file:
        json.dump(verdict, file)
    print(json.dumps({key: value for key, value in verdict.items() if value}), flush=True)
    for entry in os.scandir(folder):
        if entry.is_dir():
            shutil.rmtree(entry)
        elif not (verdict["failed"] or args.script or args.keep) and entry.name.endswith((".rec", "watched.json")):
            os.remove(entry)
    return not verdict["failed"]


def plan(args):
    """The options and the seed of each run."""
    if not args.sealing:
        return [(args, seed) for seed in range(args.seed, args.seed + args.runs)]
    runs = []
    for name, script in sealing.SCRIPTS.items():
        if script.fields != sealing.EARLIER_VERSION or args.old != args.product:
            options = dict(name=name, script=script.steps, set=[*sealing.FIELDS, *script.fields, *args.set])
            runs.append((argparse.Namespace(**vars(args) | options), args.seed + len(runs)))
    return runs


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("product", type=os.path.abspath, help="a checkout, with build/bin and build/lib")
    parser.add_argument("out", type=os.path.abspath, help="where the programs and one folder for each run go")
    parser.add_argument("--old", type=os.path.abspath, help="an earlier checkout, for the gateways in the field `old`")
    parser.add_argument("--seed", type=int, default=1, help="the first")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=1, help="runs side by side; allow a core for each")
    parser.add_argument("--storms", type=int, default=3, help="in each run")
    parser.add_argument("--script", default="", help='steps as in steps.txt, with ";" between them, in place of storms')
    parser.add_argument("--sealing", action="store_true", help="play each script of scenarios/sealing.py instead")
    parser.add_argument("--wipes", action="store_true", help="the storms also empty the arbiter's disk")
    parser.add_argument("--keep", action="store_true", help="keep the records of the runs that pass, too")
    parser.set_defaults(name="")
    parser.add_argument("--patience", type=float, default=130, help="seconds; a peer's timers can take two minutes")
    parser.add_argument("--set", action="append", default=[], metavar="FIELD=VALUE", help="a field of Scenario")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    args.old = args.old or args.product
    if args.inside:
        return play(args)
    subprocess.run(["make", "-s", "-j4", "-C", run.HERE, f"PRODUCT={args.product}", f"BIN={args.out}/bin"], check=True)
    runs = plan(args)
    with concurrent.futures.ThreadPoolExecutor(args.jobs) as pool:
        passed = sum(pool.map(lambda each: run_one(*each), runs))
    print(f"{passed} of {len(runs)} passed")
    sys.exit(passed < len(runs))


if __name__ == "__main__":
    main()
