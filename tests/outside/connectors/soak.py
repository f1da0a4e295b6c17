#!/usr/bin/env python3
"""soak.py CHECKOUT go|erlang|java SEED SECONDS [OPTION...]: twins of an echo server under load, through faults.

Each request must be answered once, whole and in stream order, or else be set aside. No association may end unasked."""

import collections
import os
import random
import signal
import struct
import subprocess
import sys
import threading
import time

import kit
from kit import hitless

RUNTIME, SEED, SECONDS, *OPTIONS = (each for each in sys.argv[2:] if each != "--logs")
FAULTS = ["stop", "stop", "kill", "kill", "sidecar", "pause", "gateway", "switchover", "deaf", "churn", "hand-over"]
TIGHT = "TIGHT" in os.environ  # Small send buffers, and a peer that often stops reading.
FAULTS += ["deaf"] * 8 * TIGHT


def program():
    if RUNTIME == "java":
        subprocess.run(["javac", "-d", ".", kit.HERE / "programs/Echo.java"], check=True)
        return ["java", "-XX:-UsePerfData", "-Xmx200m", "Echo"]
    return [kit.built_go()] if RUNTIME == "go" else ["escript", kit.HERE / "programs/echo.escript"]


def case(site):
    draw, words = random.Random(SEED), program()
    site.pair("group.default.send_buffer = 65536" if TIGHT else "")
    twins, is_over, sent, closed, lock = [], False, {}, set(), threading.Lock()

    def keep_twins():
        while not is_over:
            twins[:] = [each for each in twins if each.poll() is None]
            if len(twins) < 2:
                twins.append(site.exec(words, *(OPTIONS or ["--answer-key", "0:8"])))
            time.sleep(0.2)

    def owner():
        def owns(run):
            log = run.log()
            return run.poll() is None and log.rfind("is the owner") > log.rfind("A twin has taken over")

        return kit.wait(lambda: next((each for each in twins if owns(each)), None))

    def load():
        sizes = random.Random(SEED)
        while time.monotonic() < end:
            with lock:
                size = sizes.choice([20, 250, 250, 1400]) if sizes.random() > 0.01 else sizes.randrange(60000)
                link, stream, payload = sizes.choice(links), sizes.randrange(4), struct.pack("!Q", len(sent))
                sent[payload] = link, stream, payload + sizes.randbytes(size)
                peer.send(link, sent[payload][2], stream=stream)
            time.sleep(0.001)

    threading.Thread(target=keep_twins, daemon=True).start()
    peer = kit.End(receive_buffer=1 << 16)
    links, end = [peer.connect() for _ in range(8)], time.monotonic() + int(SECONDS)
    loader = threading.Thread(target=load, daemon=True)
    loader.start()
    done = collections.Counter()
    while time.monotonic() < end:
        time.sleep(draw.uniform(1, 3))
        fault, run = draw.choice(FAULTS), owner()
        done[fault] += 1
        members = kit.family(run.pid)
        if fault == "stop":
            run.stop()
        elif fault == "kill":
            os.kill(members[RUNTIME == "go"], signal.SIGKILL)
        elif fault == "sidecar":
            run.kill()
        elif fault == "pause":
            for number in signal.SIGSTOP, signal.SIGCONT:
                subprocess.run(["kill", f"-{number}", *map(str, [run.pid, *members])], stderr=subprocess.DEVNULL)
                time.sleep(1.5)
        elif fault == "gateway":
            site.kill(node := site.primary())
            site.start(node)
            site.await_pair()
        elif fault in ("switchover", "hand-over"):
            site.command(*(["switchover"] if fault == "switchover" else ["hand-over", "-a", "app1"]))
            site.await_pair()
        elif fault == "deaf":
            peer.reads = False
            threading.Timer(draw.uniform(1, 4 + 3 * TIGHT), lambda: setattr(peer, "reads", True)).start()
        else:
            kit.wait(lambda: peer.reads)
            new = peer.connect()
            with lock:
                closed.add(links.pop(0))
                links.append(new)
    loader.join()
    kit.settle(lambda: len(peer.events), 6)
    aside = {each["payload"][:8]: each["reason"] for each in site.export("--set-aside")}
    answers = peer.of(hitless.Message)
    counts, last = collections.Counter(each.payload[:8] for each in answers), {}
    wrong = sum(sent.get(each.payload[:8]) != (each.association, each.stream, each.payload) for each in answers)
    disorder = 0
    for each in answers:
        disorder += last.get((each.association, each.stream), b"") > each.payload[:8]
        last[each.association, each.stream] = each.payload[:8]
    lost = [each for each in sent if each not in counts and each not in aside]
    both = sum(each in counts for each in aside)
    twice, ended = sum(each > 1 for each in counts.values()), len(peer.of(hitless.Down))
    print(dict(done))
    print(f"sent {len(sent)}, lost {len(lost)}, twice {twice}, wrong {wrong}, disorder {disorder}, ended {ended};")
    print(f"set aside {dict(collections.Counter(aside.values()))}, of which {both} were answered")
    return lost or twice or wrong or disorder or ended


kit.main(case)
