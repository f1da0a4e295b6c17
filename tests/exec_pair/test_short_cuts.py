"""What the library does through shared memory gives the same results as its sockets."""

import re

from lab import MODES, TIMEOUT_S, eventually

POLLER = """
door, watches, links = listening(), select.poll(), {}
bell, ringer = os.pipe()
watches.register(door, select.POLLIN), watches.register(bell, select.POLLIN)
while True:
    for number, _ in watches.poll():
        if number == door.fileno():
            link = door.accept()[0]
            links[link.fileno()] = link
            watches.register(link, select.POLLIN)
        elif number not in links:
            asker.send(os.read(number, 100))
        elif not (message := links[number].recv(100)):
            watches.unregister(number), links.pop(number).close(), say("ended")
        elif message == b"ring":
            asker = links[number]
            threading.Timer(0.005, os.write, (ringer, b"rung")).start()
        elif message == b"replace":
            kept, (bell, ringer) = os.dup(links.pop(number).detach()), os.pipe()
            os.dup2(bell, number), os.write(ringer, b"replaced")
        else:
            links[number].send(message)
"""


def test_a_poll_of_many_sockets_misses_no_event(run, peer, port):
    program = run(POLLER)
    links = [peer.connect(port) for _ in range(140)]
    for number, link in enumerate(links):
        peer.send(link, b"%d" % number)
        peer.await_last(b"%d" % number)
    peer.send(links[0], b"ring")
    peer.await_last(b"rung")
    peer.send(links[1], b"replace")
    peer.await_last(b"replaced")
    peer.client.shutdown(links[2])
    program.await_saying("ended")


@MODES
def test_small_and_large_writes_keep_their_order(run, peer, port, mode):
    text = """
ours = listening().accept()[0]
for number in range(600):
    ours.send((b"%d" % number).ljust(5000 if number % 7 == 0 else 0))
time.sleep(100)
"""
    run(text, *mode), peer.connect(port)
    assert [int(each) for each in peer.await_last(b"599")] == list(range(600))


def test_a_collector_needs_no_commit_for_each_record_and_stores_none_twice(run, peer, port, aside, tmp_path):
    records, count = tmp_path / "records", 3000
    text = f"""
ours, records = listening().accept()[0], open("{records}", "ab", 0)
select.select([0], [], [])
while record := ours.recv(100):
    records.write(record)
    if record == b"2000 ":
        os.kill(os.getpid(), signal.SIGKILL)
"""
    first, association = run(text, "--one-way"), peer.connect(port)
    for number in range(count):
        peer.send(association, b"%d " % number)
    first.tell()
    first.wait(TIMEOUT_S)
    run(text, "--one-way").tell()
    peer.send(association, b"%d " % count)
    eventually(lambda: records.read_bytes().endswith(b"%d " % count))
    stored = [int(each) for each in records.read_bytes().split()]
    assert stored == sorted(set(stored))
    eventually(lambda: set(range(count)) <= {*stored, *map(int, aside.payloads())})
    assert int(re.search(r"doubtful_commits=(\d+)", first.log())[1]) < 1500
