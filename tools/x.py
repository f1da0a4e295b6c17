#!/usr/bin/python3
"""x.py start|candidate: where the processor time and a takeover's stall go, in under 2,000 characters."""
import collections, os, re, shutil, subprocess, sys

who = sys.argv[1]
sh = lambda c: subprocess.run(c, shell=True, capture_output=True, text=True).stdout
speed = f"tools/speed.py --seed 7 --bin {os.path.abspath(f'../{who}/build/bin')}"
short = lambda text: "\n".join(" ".join(line.split()[3:11]) for line in text.splitlines())
with open(f"/var/tmp/x-{who}", "a") as file:
    turn = file.tell()
    file.write("x")
print(short(sh(f"{speed} rated rated,wal.always=false")))
if who == "candidate":
    print("lazy", short(sh(f"X_LAZY=1 {speed} rated")))
    trials = ["hang=a hang=b,no-arbiter", "hang=b hang=a,no-arbiter", "hang=a both-killed"][turn]
    print(sh(f"tests/drills/disk_figures.py --seed 7 floor {trials}"), end="")
if turn == 0:
    sh(f"perf record -q -e cpu-clock/freq=2000/ -e cs/period=20/ -o /var/tmp/p {speed} rated")
    rows = [line.split(None, 4) for line in sh("perf script -i /var/tmp/p -F comm,pid,event,ip,sym").splitlines()]
    rows = [row for row in rows if len(row) == 5]
    pid = collections.Counter(row[1] for row in rows if row[0] in ("packets", "hitless")).most_common(1)[0][0]
    rows = [row for row in rows if row[1] == pid]
    print("cs/20", *(f"{k} {n}" for k, n in collections.Counter(r[0] for r in rows if r[2][:2] == "cs").most_common(4)))
    rows = [row for row in rows if row[2][:2] != "cs"]
    print(*(f"{k} {n}" for k, n in collections.Counter(r[0] + "uk"[r[3][:4] == "ffff"] for r in rows).most_common(9)))
    names = (r[0][0] + ":" + re.sub(r"hitless::\w+::", "", r[4])[:26] for r in rows)
    print(*(f"{k} {n}" for k, n in collections.Counter(n for n in names if n[0] != "p").most_common(42)))
else:
    shutil.rmtree("/var/tmp/k", ignore_errors=True)
    print(sh(f"{speed} --keep /var/tmp/k faults").split("takeovers")[-1], end="")
    lines = sh("tools/timeline.py /var/tmp/k/faults").splitlines()[:10]
    print(*(re.sub(r"\.\d|power-off: |[()|]|due | had \S+", "", line) for line in lines), sep="\n")
