"""Retained reads that outgrow their room in memory move to both disks. When those are full, the program waits."""

import contextlib
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import lab as labs
import pytest
from lab import eventually

EARLIER = [each for each in os.environ.get("HITLESS_EARLIER", "").split(":") if each]  # as in test_upgrades.py
DISK_BYTES = 256 << 20
ANSWER_WITH_THE_NUMBER = """
ours = listening().accept()[0]
while message := ours.recv(1 << 16): ours.send(message[:4])
"""


@pytest.fixture
def lab(monkeypatch):
    """Each machine has a small disk of its own, and room for 1 MiB of retained reads in its memory."""
    monkeypatch.setattr(labs, "_PAIR", labs._PAIR + "limits.receive_memory = 8388608\nwal.slack = 4194304\n")
    with tempfile.TemporaryDirectory(prefix="hitless-") as folder, contextlib.ExitStack() as mounts:
        for node in "ab":
            disk = f"{folder}/{node}/state"
            subprocess.run(["mount", "-m", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "disk", disk], check=True)
            mounts.callback(subprocess.run, ["umount", "--lazy", disk])
        own = labs.Lab(Path(folder))
        yield own
        for name in own.processes:
            own.kill(name)
    subprocess.run("ip address flush dev lo scope global".split(), check=True)


def messages(numbers):
    return [number.to_bytes(4, "big") * 4096 for number in numbers]


def exchange(peer, association, numbers):
    for each in messages(numbers):
        peer.send(association, each)
    peer.await_messages(numbers[-1] + 1)


def files(lab, node):
    return {each.name for each in (lab.folder / node / "state").glob("retained-lab/[1-9]*")}


def gauge(name):
    """Its sum over both machines."""
    addresses = [f"http://203.0.113.{each}:7412/metrics" for each in (1, 2)]
    lines = subprocess.check_output(["curl", "-s", "--noproxy", "*", *addresses], text=True).splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(f"hitless_{name}{{"))


def test_the_reads_of_ended_programs_outlast_each_disk_in_turn(lab, run, peer, port, aside):
    first, association = run(ANSWER_WITH_THE_NUMBER), peer.connect(port)
    exchange(peer, association, range(100))
    first.crash()
    run(ANSWER_WITH_THE_NUMBER, "--retain-for", 3600)
    exchange(peer, association, range(100, 200))
    for node in "ab":
        eventually(lambda: files(lab, "a") == files(lab, "b"))
        replace_disk(lab, node)
        lab.await_protection()
    assert aside.retained() == messages(range(200))

    aside.command("drop", "--retained")
    eventually(lambda: aside.retained() == messages(range(100, 200)))


def replace_disk(lab, node):
    lab.kill(node)
    shutil.rmtree(lab.folder / node / "state", ignore_errors=True)  # but for the mount point
    lab.start(node)


def test_the_pair_is_protected_only_once_a_new_disk_has_the_files(lab, run, peer, port, aside):
    program = run(ANSWER_WITH_THE_NUMBER)
    exchange(peer, peer.connect(port), range(600))
    program.stop()
    for node in "ab":
        lab.await_protection()
        replace_disk(lab, node)
    lab.await_protection()
    assert aside.retained() == messages(range(600))


def test_the_only_copies_keep_a_machine_from_being_drained_and_their_loss_fails_the_export(lab, run, peer, port, aside):
    program = run(ANSWER_WITH_THE_NUMBER)
    exchange(peer, peer.connect(port), range(200))
    program.stop()
    eventually(lambda: gauge("retained_reads_bytes") <= 3 << 18)
    lab.kill("b")
    full = lab.folder / "b/state/retained-lab"
    shutil.rmtree(full)
    subprocess.run(["mount", "-m", "-t", "tmpfs", "-o", "size=4096", "full", full], check=True)
    lab.start("b")
    eventually(lambda: [lab.status(node).get("flaws") for node in "ab"] == [["unsaved-reads"]] * 2)
    assert "retained reads" in lab.status("a")["why_not_stop"]["primary"]

    replace_disk(lab, "a")
    subprocess.run(["umount", "--lazy", full], check=True)
    lab.await_protection()
    with pytest.raises(subprocess.CalledProcessError) as failure:
        aside.command("export", "--retained", stderr=subprocess.PIPE)
    assert "both machines have lost their files" in failure.value.stderr
    aside.command("drop", "--retained")
    assert aside.retained() == []


def leave_files(lab, run, peer, port):
    program = run(ANSWER_WITH_THE_NUMBER)
    exchange(peer, peer.connect(port), range(100))
    program.stop()
    eventually(lambda: gauge("retained_reads_bytes") <= 3 << 18 and files(lab, "a") == files(lab, "b"))


def test_the_files_are_fetched_and_dropped_in_a_lineage_that_has_had_no_program(lab, run, peer, port, aside):
    leave_files(lab, run, peer, port)
    for node in "ab":
        lab.kill(node)
    shutil.move(lab.folder / "a/state/retained-lab", lab.folder / "kept")
    for node in "ab":
        shutil.rmtree(lab.folder / node / "state", ignore_errors=True)
    shutil.move(lab.folder / "kept", lab.folder / "a/state/retained-lab")
    for node in "ab":
        lab.start(node)
    lab.await_protection()
    assert files(lab, "a") == files(lab, "b") != set()
    aside.command("drop", "--retained")


def flip_a_bit(contents):
    return contents[:-1] + bytes([contents[-1] ^ 1])


@pytest.mark.parametrize("damage", [lambda contents: b"x", flip_a_bit], ids=["cut", "flipped"])
def test_a_damaged_file_does_not_count_as_the_second_copy(lab, run, peer, port, aside, damage):
    leave_files(lab, run, peer, port)
    lab.kill("b")
    damaged = lab.folder / "b/state/retained-lab" / min(files(lab, "b"))
    sound = damaged.read_bytes()
    damaged.write_bytes(damage(sound))
    lab.start("b")
    lab.await_protection()
    replace_disk(lab, "a")
    assert damaged.read_bytes() == sound, "the sound copy has gone"
    lab.await_protection()
    assert aside.retained() == messages(range(100))


def test_files_that_are_damaged_or_removed_under_a_running_gateway_are_mended(lab, run, peer, port):
    leave_files(lab, run, peer, port)
    names = sorted(files(lab, "a"))[2:]
    damaged, removed = (lab.folder / node / "state/retained-lab" / name for node, name in zip("ab", names))
    sound = damaged.read_bytes()
    damaged.write_bytes(flip_a_bit(sound))
    removed.unlink()
    eventually(lambda: damaged.read_bytes() == sound and removed.exists())


def test_a_last_copy_of_which_nothing_is_left_fails_the_export_and_costs_no_protection(lab, run, peer, port, aside):
    leave_files(lab, run, peer, port)
    lab.kill("b")
    (lab.folder / "a/state/retained-lab" / min(files(lab, "a"))).write_bytes(b"")
    replace_disk(lab, "b")
    lab.await_protection()
    with pytest.raises(subprocess.CalledProcessError) as failure:
        aside.command("export", "--retained", stderr=subprocess.PIPE)
    assert "no machine can read all" in failure.value.stderr


def test_a_file_that_has_gone_from_both_disks_fails_the_export(lab, run, peer, port, aside):
    leave_files(lab, run, peer, port)
    lost = sorted(files(lab, "a"))[1]
    for node in "ab":
        lab.kill(node)
    for node in "ab":
        (lab.folder / node / "state/retained-lab" / lost).unlink()
        lab.start(node)
    lab.await_protection()
    with pytest.raises(subprocess.CalledProcessError) as failure:
        aside.command("export", stderr=subprocess.PIPE)
    assert f"no machine can read all of the file whose name begins with {lost.split('-')[0]}" in failure.value.stderr
    assert all("retained_reads_damaged" in (lab.folder / f"{node}.log").read_text() for node in "ab")
    aside.command("drop", "--retained")
    assert aside.retained() == []


def test_an_export_fails_if_the_only_disk_left_had_missed_some_files(lab, run, peer, port, aside):
    program, association = run(ANSWER_WITH_THE_NUMBER), peer.connect(port)
    exchange(peer, association, range(100))
    folders = {node: lab.folder / node / "state/retained-lab" for node in "ab"}
    eventually(lambda: files(lab, "b") and sorted(os.listdir(folders["a"])) == sorted(os.listdir(folders["b"])))
    subprocess.run(["mount", "--bind", "-o", "ro", folders["b"], folders["b"]], check=True)
    exchange(peer, association, range(100, 150))
    program.stop()
    eventually(lambda: "unsaved-reads" in lab.status("a")["flaws"])
    assert aside.retained() == messages(range(150))

    replace_disk(lab, "a")
    subprocess.run(["umount", "--lazy", folders["b"]], check=True)
    lab.await_protection()
    with pytest.raises(subprocess.CalledProcessError) as failure:
        aside.command("export", "--retained", stderr=subprocess.PIPE)
    assert "before the other had fetched" in failure.value.stderr
    aside.command("drop", "--retained")
    assert aside.retained() == []


def test_files_that_come_and_go_cost_no_protection(lab, run, peer, port):
    run(ANSWER_WITH_THE_NUMBER, "--retain-for", 1, "--retain-bytes", 0)
    association = peer.connect(port)
    for first in range(0, 300, 5):
        exchange(peer, association, range(first, first + 5))
        eventually(lambda: files(lab, "a") == files(lab, "b"))
        assert "unsaved-reads" not in lab.status("a")["flaws"]


def test_an_export_without_one_of_the_disks_says_so(lab, run, peer, port, aside):
    run(ANSWER_WITH_THE_NUMBER)
    exchange(peer, peer.connect(port), range(200))
    eventually(lambda: files(lab, "a") == files(lab, "b"))
    lab.kill("b")
    lab.primary()
    with pytest.raises(subprocess.CalledProcessError) as failure:
        aside.command("export", "--retained", stderr=subprocess.PIPE)
    assert "node b does not say" in failure.value.stderr
    assert len(failure.value.stdout.splitlines()) == 1 + 200 and '"whole":false' in failure.value.stdout


def test_a_living_program_releases_its_files(lab, run, peer, port, aside):
    run(ANSWER_WITH_THE_NUMBER, "--retain-for", 3, "--retain-bytes", 0)
    exchange(peer, peer.connect(port), range(200))
    eventually(lambda: (files(lab, "a"), files(lab, "b"), aside.retained()) == (set(), set(), []))


def test_a_program_waits_while_no_disk_has_room(lab, run, peer, port, aside):
    obstacles = [lab.folder / node / "state/retained-lab" for node in "ab"]
    for each in obstacles:
        subprocess.run(["mount", "-m", "-t", "tmpfs", "-o", "size=4096", "full", each], check=True)
    program, association = run(ANSWER_WITH_THE_NUMBER), peer.connect(port)
    for count, each in enumerate(messages(range(200)), 1):
        peer.send(association, each)
        eventually(lambda: len(peer.got()) == count or "no room for more retained reads" in program.log())
    assert len(aside.retained()) < 100
    assert any("retained_reads_full" in (lab.folder / f"{node}.log").read_text() for node in "ab")
    assert gauge("retained_reads_full") == 1 and gauge("retained_reads_bytes") > 1 << 20

    for each in obstacles:
        subprocess.run(["umount", "--lazy", each], check=True)
    assert peer.await_messages(200) == [each[:4] for each in messages(range(200))]
    assert aside.retained() == messages(range(200))
    eventually(lambda: gauge("retained_reads_full") == 0)


def shrink_disks(lab, size):
    for node in "ab":
        folder = lab.folder / node / "state/retained-lab"
        subprocess.run(["mount", "-m", "-t", "tmpfs", "-o", f"size={size}", "small", folder], check=True)


def test_a_program_is_not_fed_while_the_copies_of_its_stated_time_fill_the_disks(lab, run, peer, port, aside):
    shrink_disks(lab, "8M")
    program, association = run(ANSWER_WITH_THE_NUMBER, "--retain-for", 12), peer.connect(port)
    for each in messages(range(380)):
        peer.send(association, each)
    eventually(lambda: any("retained_reads_unsaved" in (lab.folder / f"{node}.log").read_text() for node in "ab"))
    eventually(lambda: (gauge("retained_reads_filling"), gauge("retained_reads_full")) == (2, 1))
    eventually(lambda: "no room for more retained reads" in program.log())
    peer.send(association, *messages([380]))
    time.sleep(2.5)
    kept = aside.retained()
    assert kept == messages(range(len(kept))) and 0 < len(kept) <= 380

    peer.await_messages(381)
    eventually(lambda: (gauge("retained_reads_filling"), gauge("retained_reads_full")) == (0, 0))


def test_a_ring_that_outgrows_the_disks_gives_up_its_oldest_and_counts_them(lab, run, peer, port, aside):
    shrink_disks(lab, "40M")
    program, association = run(ANSWER_WITH_THE_NUMBER, "--retain-for", 1), peer.connect(port)
    for first in range(0, 1500, 25):  # more than half of a disk
        exchange(peer, association, range(first, first + 25))
        time.sleep(0.25)
    program.stop()
    eventually(lambda: gauge("retained_reads_bytes") <= 3 << 18 and files(lab, "a") == files(lab, "b"))
    time.sleep(2)  # Each machine trims its files once a second.
    kept = aside.in_doubt()
    assert 300 < len(kept) < 1000 and kept == messages(range(1500 - len(kept), 1500))
    assert aside.window()["left_without_receipt"] == 1500 - len(kept)
    assert gauge("retained_reads_filling") == 0


@pytest.mark.parametrize("earlier", EARLIER)
def test_the_reads_outlast_a_mate_and_a_primary_of_an_earlier_release(lab, run, peer, port, aside, earlier):
    def restart(node):
        lab.kill(node)
        lab.primary()
        lab.start(node)
        eventually(lambda: lab.status("a").get("redundant"))

    for node in "ab":  # The pair begins anew, since an upgraded one refuses that release.
        lab.kill(node)
    for node in "ab":
        shutil.rmtree(lab.folder / node / "state", ignore_errors=True)
    lab.start("a")
    lab.start("b", program=earlier)
    eventually(lambda: lab.status("a").get("redundant"))
    program = run(ANSWER_WITH_THE_NUMBER)
    exchange(peer, peer.connect(port), range(200))
    program.crash()
    restart("a")
    restart("b")
    eventually(lambda: files(lab, "a") == files(lab, "b") != set())
    assert aside.retained() == messages(range(200))
    aside.command("drop", "--retained")
    assert aside.retained() == []
