#!/usr/bin/python3
"""usage: storm.py CHECKOUT SEED [single|double] [worker] [spools] [spare] [old] [rename] [etcd] [kills]
                [auto] [flood] [keys] [giveup] [anywhere] [mixed]

Faults and an operator's commands at random, side by side, with Python applications. `old` wants OLD=."""
import base64
import collections
import glob
import json
import os
import random
import re
import signal
import sys
import threading
import time
import types

import kit
from kit import ARGS, HERE, ROOT, now, wait
from peer import Peer

rng, OLD = random.Random(ARGS[0]), os.environ.get("OLD")
DOUBLE, SPARE = "double" in ARGS, "spare" in ARGS
MACHINES = "abs" if SPARE else "ab"
going, loading, peers, counts, exported, stalls = True, True, [], collections.Counter(), [], [0]
story, floods = None, []


def say(*words):
    story.write(" ".join(map(str, (f"{now():.3f}", *words))) + "\n")


def label(payload):
    return payload[:24].decode().strip()


def label_of(line):
    return label((base64.b64decode if "type" in line else bytes.fromhex)(line["payload"]))


def load():
    def dial(n):
        peer = Peer(6000 + n, loss=0.01 * (n == 0), home=f"192.0.2.{31 + n}")
        peer.serial, peer.count, peer.at, peer.seen = len(peers), 0, now(), 0
        peers.append(peer)
        return peer

    live = [dial(n) for n in range(3)]
    while True:
        for n, peer in enumerate(live):
            if peer.state == "opening" and now() - peer.at > 3:
                peer.state = "never opened"
            if peer.state not in ("opening", "up"):
                if now() - peer.at > 0.4:
                    live[n] = dial(n)
            elif peer.state == "up" and loading and len(peer.waiting) < 50:
                stream = random.randrange(3)
                peer.send(
                    f"{peer.serial}:{stream}:{peer.count}".ljust(random.choice([30, 250, 250, 3000])).encode(), stream
                )
                peer.count += 1
                for _ in range(floods.pop() if floods and n == 1 else 0):
                    peer.send(f"{peer.serial}:0:{peer.count}".ljust(30).encode())
                    peer.count += 1
        time.sleep(0.025)


def run(site, node, words, stdin=""):
    done = site.run(node, words, stdin, show=False)
    counts[
        " ".join(words.split()[: 2 if words.startswith(("mailbox", "spool")) else 1])
        + (" ok" if done.returncode == 0 else " no")
    ] += 1
    say(
        f"{node}# {words[:170]} -> {done.returncode}",
        "" if "export" in words else done.stdout.strip()[:400].replace("\n", " "),
        done.stderr.strip()[:400],
    )
    if done.returncode < 0:
        counts["COMMAND CRASHED"] += 1
    return done


def lines(text):
    return [json.loads(line) for line in text.splitlines()]


def tend_spools(site):
    """As operations.md says. Returns whether none is left."""
    node = site.primary(MACHINES)
    status = site.status(node) if node else {}
    if not status or status.get("spools_wait_for"):
        return False
    if "anywhere" in ARGS:
        node = random.choice([node] + [each for each in MACHINES if site.status(each).get("role") == "standby"])
    listed = site.run(node, "spool list --json", show=False)
    for spool in json.loads(listed.stdout) if listed.returncode == 0 else []:
        if spool.get("provisional") or ("spools" in ARGS and spool["application"] == "echo" and not spool["late"]):
            continue
        done = run(site, node, f"spool export --id {spool['id']}")
        if done.returncode and "damaged" not in done.stderr:
            return False
        counts["DAMAGED"] += bool(done.returncode)
        items = [
            dict(
                t=now(),
                m=label_of(each),
                kind=each.get("type", each.get("reason")),
                seen=each.get("maybe_seen", False),
                name=each["name"],
                of=spool["application"],
                id=spool["id"],
            )
            for each in lines(done.stdout)
            if "payload" in each and each.get("type") != "fragment"
        ]
        exported.extend(items)
        say("exported", spool, len(items))
        if items and run(site, node, "mailbox import -a echo", done.stdout).returncode:
            return False
        if run(site, node, f"spool remove --id {spool['id']}").returncode:
            return False
    return not any(site.status(each).get("spools") for each in MACHINES)


skipped, injected = set(), set()


def operate(site):
    rng = random.Random(ARGS[0] + "operator")
    while going:
        time.sleep(rng.uniform(0, 0.4))
        node, what = rng.choice(MACHINES), rng.choice(
            (
                "skip skip skip feed feed spools spools hand-over reload switchover "
                "abort maintenance reclaim deaf inject inject"
            ).split()
        )
        if "old" in ARGS:
            node = site.primary(MACHINES) or node
        if what == "skip":
            kit.sh("touch hold")
            if "flood" in ARGS and rng.random() < 0.3 and peers[-1].count < 20000:
                say("flood")
                floods[:] = [5500]
                time.sleep(1.5)
            time.sleep(rng.uniform(0.1, 0.8))
            rng.random() < 0.3 and kit.sh("rm -f hold")
            waiting = lines(run(site, node, "mailbox export -a echo --waiting").stdout)
            chosen = rng.sample(waiting, min(len(waiting), rng.choice([1, 3, 10])))
            skipped.update(label_of(each) for each in chosen)
            say("skipping", [label_of(each) for each in chosen])
            chosen and run(site, node, "mailbox skip -a echo --name " + ",".join(each["name"] for each in chosen))
            rng.random() < 0.6 and kit.sh("rm -f hold")
        elif what == "feed" and tend_spools(site) and site.protected_somehow():
            aside = lines(run(site, node, "mailbox export -a echo --set-aside").stdout)
            skipped.update(label_of(each) for each in aside)
            if aside and rng.random() < 0.5:
                for each in rng.sample(aside, min(len(aside), 3)):
                    say("feeding", label_of(each))
                    run(site, node, f"mailbox feed -a echo --name {each['name']}")
            elif aside:
                say("feeding", [label_of(each) for each in aside][:300])
                run(site, node, "mailbox feed -a echo --all")
        elif what == "inject":
            port, kind = rng.randrange(3), rng.choice(["unsent", "unsent", "state_lost"])
            labels = [f"99:0:{len(skipped) + n}" for n in range(rng.randint(1, 20))]
            skipped.update(labels)
            common = dict(
                reason=kind,
                time=0,
                peer_address=f"192.0.2.{31 + port}",
                peer_port=6000 + port,
                local_port=2905,
                stream=0,
                payload_protocol=0,
                unordered=False,
            )
            text = "".join(json.dumps(common | dict(name=m, payload=m.ljust(30).encode().hex())) + "\n" for m in labels)
            say("injecting", kind, labels)
            if run(site, node, "mailbox import -a echo", text).returncode == 0:
                injected.update(labels)
                for peer in [each for each in peers if each.port == 6000 + port][-1:]:
                    peer.deaf = True
                    threading.Timer(3, setattr, (peer, "deaf", False)).start()
                if not any(site.status(each).get("spools") for each in MACHINES):
                    run(site, node, "mailbox feed -a echo --name " + ",".join(labels))
        elif what == "spools":
            tend_spools(site)
        elif what == "hand-over":
            run(site, node, "hand-over --application echo")
        elif what == "switchover" and rng.random() < 0.5:
            run(site, node, "switchover")
        elif what == "reclaim" and SPARE and DOUBLE:
            run(site, rng.choice("ab"), "reclaim")
        elif what == "maintenance" and rng.random() < 0.3:
            run(site, node, "maintenance on --reason test"), time.sleep(0.5), run(site, node, "maintenance off")
        elif what == "abort" and rng.random() < 0.4:
            peer = rng.choice(peers[-3:])
            if peer.state == "up":
                say("abort of", peer.serial)
                peer.at = now()
                peer.gave_up = True
                peer.abort()
        elif what == "deaf":
            for peer in peers[-3:]:
                peer.deaf = rng.random() < 0.3
            threading.Timer(1.5, lambda these=peers[-3:]: [setattr(peer, "deaf", False) for peer in these]).start()
        elif what == "reload":
            more = rng.choice(
                [
                    "",
                    '[[application]]\nname = "x"\nkey_file = "x.key"\n[[listener]]\nport = 77\napplication = "x"\n',
                    "[group.default]\nrto_min_ms = 250\n",
                    '[peer.p]\naddresses = ["192.0.2.9"]\n',
                ]
            )
            edit(site, lambda text: text.split("#MORE")[0] + "#MORE\n" + more)
            for each in MACHINES[:2]:
                run(site, each, "reload")
            SPARE and site.status("s").get("role") and run(site, "s", "reload")
        if rng.random() < 0.4:
            kit.sh("rm -f hold")


EDITING, ARBITER = threading.Lock(), threading.RLock()


def rotate(site):
    """The pair's key, by operations.md."""

    def step(keys):
        edit(
            site,
            lambda text: re.sub(
                r'node = (".*")\nkey_file = .*\n(spare_key_file = .*\n)?', lambda m: f"node = {m[1]}\n{keys}\n", text
            ),
        )
        SPARE and site.procs["s"].poll() is None and site.procs["s"].send_signal(signal.SIGHUP)
        while going and any([run(site, each, "reload").returncode for each in "ab"]):
            time.sleep(1)
        time.sleep(random.uniform(0, 2))
        return going

    old = "pair.key"
    for n in range(100):
        new = f"pair{n}.key"
        kit.sh(f"umask 077; openssl rand -hex 32 > site/a/{new}; cp site/a/{new} site/b")
        if not step(f'key_file = "{old}"\nspare_key_file = "{new}"') or not step(
            f'key_file = "{new}"\nspare_key_file = "{old}"'
        ):
            return
        with ARBITER:
            kit.sh(f"{kit.HITLESS} arbiter-key --key-file site/a/{new} > site/arbiter/site.key")
            say("arbiter restarts")
            site.term("arbiter"), site.start("arbiter"), time.sleep(2.5)
        step(f'key_file = "{new}"')
        old = new
        counts["rotations"] += 1


def edit(site, change):
    with EDITING:
        for node in MACHINES:
            path = os.path.realpath(f"site/{node}/hitless.toml")
            with open(path + ".new", "w") as file:
                file.write(change(open(path).read()))
            os.rename(path + ".new", path)


def start(site, node):
    if "mixed" in ARGS:
        site.program["a"] = kit.HITLESS if node == "a" else site.program["a"]
    elif "old" in ARGS:
        others_are_new = all(site.program[each] == kit.HITLESS for each in "ab" if each != node)
        if site.program[node] != kit.HITLESS:
            site.program[node] = rng.choice([kit.HITLESS, site.program[node]])
        elif not others_are_new and rng.random() < 0.3 and not DOUBLE:
            site.program[node] = f"{OLD}/build/bin/hitless"
    say("start", node, "new" if site.program[node] == kit.HITLESS else "old")
    kit.start_spare(site) if node == "s" else site.start(node)


def start_app(site, name):
    is_old = "old" in ARGS and any(site.program[each] != kit.HITLESS for each in "ab")
    site.spawn(name, [sys.executable, "-B", f"{HERE}/storm_app.py", OLD if is_old else ROOT, name, *ARGS])


def strike(site, node, how):
    say(how, node, site.status(node).get("role"))
    counts["fault " + how] += 1
    if how == "off":
        site.power_cut(node)
    elif how == "crash":
        site.kill(node)
    elif how == "term":
        site.procs[node].terminate()
        return lambda: (
            wait(lambda: site.procs[node].poll() is not None, 14) or (say("stays", node), site.kill(node)),
            start(site, node),
        )
    elif how == "stop":
        site.procs[node].send_signal(signal.SIGSTOP)
        return lambda: (say("cont", node), site.procs[node].send_signal(signal.SIGCONT))
    elif how == "cut":
        nets = rng.choice([(), (), ("link0",), ("mgmt0",), ("peers0",), ("link0", "mgmt0")])
        say(nets)
        site.cut(node, *nets)
        return lambda: (say("mend", node), site.mend(node))
    return lambda: start(site, node)


def pause():
    time.sleep(rng.choice([0.02, 0.2, 0.5, 1, 2] + [6] * SPARE))


def fault(site):
    kinds = ["off", "off", "crash", "term", "stop", "cut"]
    what = rng.choice(
        ["one"] * 4
        + ["app", "wipe", "clean", "empty"]
        + ["giveup"] * 6 * ("giveup" in ARGS)
        + ["rename"] * 3 * ("rename" in ARGS)
        + ["two", "two", "blackout", "blackout", "blackout"] * DOUBLE
    )
    members = [each for each in MACHINES if site.status(each).get("role")]
    members = members if len(members) == 2 else ["a", "b"]
    rng.shuffle(members)
    if what == "one":
        cure = strike(site, members[0], rng.choice(kinds))
        pause(), cure()
    elif what == "app":
        name, how = rng.choice(["app1", "app2"]), rng.choice(["kill", "stop"] if "kills" in ARGS else ["stop"])
        say(how, name)
        counts["fault app " + how] += 1
        site.kill(name) if how == "kill" else site.procs[name].send_signal(signal.SIGSTOP)
        time.sleep(rng.uniform(0.05, 1))
        start_app(site, name) if how == "kill" else site.procs[name].send_signal(signal.SIGCONT)
    elif what == "wipe" and "etcd" not in ARGS:
        say("wipe")
        counts["fault wipe"] += 1
        with ARBITER:
            site.program["arbiter"] = kit.HITLESS
            site.kill("arbiter"), kit.sh("rm -rf records"), site.start("arbiter"), time.sleep(2.5)
    elif what == "rename":
        n = rng.randrange(100)
        say("rename", n)
        counts["rename"] += 1
        edit(site, lambda text: re.sub(r'(\[nodes\.|\nnode = ")([ab])\d*', rf"\g<1>\g<2>{n}", text))
        for node in sorted(members, key=lambda each: site.status(each).get("role") == "primary"):
            strike(site, node, rng.choice(["term", "term", "crash"]))()
            pause()
    elif what == "clean":
        site.kill(members[0], number=rng.choice([9, 15]))
        run(site, members[0], "clean")
        start(site, members[0])
    elif what == "empty" and not DOUBLE:
        cure = strike(site, members[0], "off")
        kit.sh(f"rm -rf disk-{members[0]}/state")
        pause(), cure()
    elif what == "giveup":
        strike(site, members[1], rng.choice(["off", "stop"]))
        pause(), pause()
        say("blackout, and give up", members)
        site.power_cut(*members)
        start(site, members[0])
        awaited = wait(lambda: site.status(members[0]).get("spools_wait_for"), 12)
        pause()
        for name in awaited or ():
            run(site, members[0], f"spool give-up {name}")
        time.sleep(rng.uniform(0, 4))
        start(site, members[1])
    elif what == "two":
        cures = []
        for node in members:
            cures.append(strike(site, node, rng.choice(kinds)))
            pause()
        for cure in rng.sample(cures, 2):
            cure(), pause()
    elif what == "blackout":
        say("blackout", members)
        counts["fault blackout"] += 1
        site.power_cut(*members)
        for node in members:
            start(site, node), pause()


def audit():
    notes = sorted(
        (json.loads(line) for name in glob.glob("app?.jsonl") for line in open(name) if line.endswith("\n")),
        key=lambda n: n["t"],
    )
    wrong, settled, given, done, names = collections.defaultdict(list), set(), collections.defaultdict(list), {}, {}
    in_hand = {}
    for note in notes:
        kind = note["kind"]
        if kind in ("got", "read"):
            settled.update(each[0] for each in note["failed"])
            for m, name, seen in note["m"]:
                if (
                    given[m]
                    and not seen
                    and given[m][-1][0] < note["t"] - 0.02
                    and kind == "got"
                    and (m not in skipped or name in names)
                ):
                    wrong["repeat without a flag"].append(m)
                if names.setdefault(name, m) != m:
                    wrong["one name for two"].append(m)
                if m in done and note["t"] > done[m][0] + 0.0:
                    excused = any(each["m"] == m and each["seen"] for each in exported) or (seen and "giveup" in ARGS)
                    excused or wrong[f"{kind} again after {done[m][1]}"].append(m)
                given[m].append((note["t"], note["pid"]))
            if kind == "read":
                in_hand.setdefault(note["pid"], []).extend(each[0] for each in note["m"])
        elif kind == "Spooled":
            in_hand[note["pid"]] = []
        elif kind == "releasing":
            settled.update(in_hand.get(note["pid"], []))
        elif kind == "released":
            done.update({m: (note["t"], "release") for m in in_hand.pop(note["pid"], [])})
        elif kind == "committing":
            settled.update(note["silent"])
        elif kind == "accepted":
            done.update({m: (note["t"], "acceptance") for m in note["m"]})
        elif kind == "damaged":
            wrong["damaged"].append(note["t"])
    by_operator = {each["m"] for each in exported}
    flagged = {each["m"] for each in exported if each["seen"]}
    for each in exported:
        if each["kind"] == "message" and not each["seen"] and any(t < each["t"] for t, _ in given.get(each["m"], ())):
            wrong["exported without a flag"].append(each["m"])
    echoes = collections.Counter()
    for peer in peers:
        got = [label(each) for each in list(peer.received)]
        echoes.update(got)
        last = {}
        for m in got:
            if m not in skipped and m not in by_operator and "auto" not in ARGS:
                serial, stream, n = map(int, m.split(":"))
                if serial != peer.serial or n <= last.get(stream, -1):
                    wrong["disorder"].append(m)
                last[stream] = n
    wrong["echoed twice"] = [
        m for m, count in echoes.items() if count > 1 and m not in flagged and not {"giveup", "auto"} & set(ARGS)
    ]
    for note in notes:
        for m, never_sent, _ in note.get("failed", ()):
            if never_sent and m in echoes and m not in by_operator and len(given[m]) <= 1:
                wrong["never sent, and received"].append(m)
    sacked = {label(each) for peer in peers for each in list(peer.sacked)}
    wrong["lost"] = sorted((sacked | injected) - settled - set(echoes))
    if not DOUBLE:
        wrong["ended"] = [
            peer.serial for peer in peers if peer.state in ("aborted", "shut down") and not hasattr(peer, "gave_up")
        ]
    return len(sacked), {key: value for key, value in wrong.items() if value}


def script():
    global going, loading, story
    story = open("story.log", "w", buffering=1)
    site = kit.Site(
        kit.SETTINGS + "\n#MORE\n",
        top="threads = 2",
        init="--spares link0,mgmt0" * SPARE,
        etcd="etcd" in ARGS,
        program=f"{OLD}/build/bin/hitless" if "old" in ARGS else None,
    )
    site.run = lambda node, *more, **named: kit.Site.run(
        types.SimpleNamespace(program={node: kit.HITLESS}), node, *more, **named
    )
    kit.sh("for n in 1 2 3; do ip address add 192.0.2.3$n/24 dev peers0; done")
    if "mixed" in ARGS:
        site.program["a"] = kit.HITLESS
    site.protected_somehow = lambda: sum(bool(site.status(each).get("redundant")) for each in MACHINES) == 2
    kit.sh("for n in a b; do (umask 077; echo 0123456789abcdef0123456789abcdef > site/$n/x.key); done")
    if SPARE:
        for node in "ab":
            site.edit(node, lambda text: text.replace("[spares]\n", f'[spares]\nname = "m{node}"\n'))
        kit.add_spare(site)
        site.program["s"] = kit.HITLESS
    site.up()
    SPARE and kit.start_spare(site)
    start_app(site, "app1"), start_app(site, "app2")
    threading.Thread(target=load, daemon=True).start()
    operator = threading.Thread(target=operate, args=(site,), daemon=True)
    operator.start()
    "keys" in ARGS and threading.Thread(target=rotate, args=(site,), daemon=True).start()
    end, stuck = now() + float(os.environ.get("SECONDS_OF_STORM", 70)), []
    while now() < end and not stuck:
        time.sleep(rng.uniform(0.5, 3))
        with ARBITER if not DOUBLE else threading.Lock():
            fault(site)
        time.sleep(0.3)
        if not wait(site.protected_somehow, 45):
            stuck.append("no protection")
        stuck += [
            f"{name} ended" for name, process in site.procs.items() if process.poll() is not None and name != "arbiter"
        ]
    operator.is_alive() or stuck.append("harness: the operator has died")
    going = False
    operator.join()
    kit.sh("rm -f hold")
    time.sleep(2)
    loading = False
    for _ in range(20):
        time.sleep(1.5)
        clear = tend_spools(site)
        node = site.primary(MACHINES) or "a"
        aside = lines(run(site, node, "mailbox export -a echo --set-aside").stdout)
        skipped.update(label_of(each) for each in aside)
        clear and aside and run(site, node, "mailbox feed -a echo --all")
        sacked, wrong = audit()
        if clear and not aside and "lost" not in wrong:
            break
    else:
        stuck.append(f"clear={clear} aside={len(aside)}")
    for node in MACHINES:
        say(node, json.dumps(site.status(node)))
        run(site, node, "spool list")
    json.dump(exported, open("exported.log", "w"), indent=0)
    json.dump(
        {peer.serial: [peer.state, [label(each) for each in peer.received]] for peer in peers}, open("peers.log", "w")
    )
    kit.sh("for n in 1 2; do cp app$n.jsonl app$n.jsonl.log; done")
    alarms = collections.Counter(word for node in MACHINES for word in re.findall(r"(?i)error +(\w+):", site.log(node)))
    print(
        json.dumps(
            dict(
                args=ARGS,
                sacked=sacked,
                wrong={k: (len(v), v[:5]) for k, v in wrong.items()},
                stuck=stuck,
                alarms=alarms,
                counts=counts,
            )
        )
    )
    return bool(wrong or stuck)


kit.main(script, 330)
