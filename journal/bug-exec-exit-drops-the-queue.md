# A program that exits with 0 loses the messages in its queue, and nothing says so

Found by an independent test of `hitless exec`. Status: open.

**How it showed.** A server had a reader for each association, a queue and four workers that asked a TCP server. Its handler of `SIGTERM` called `_exit(0)`, and the signal was sent to the program.
In six such exits at 500 messages/s, 17 of 487 messages were lost, and 32 of 488 in a second run. They were not answered, read again or set aside, and no counter or line of the log told of them.
`SIGKILL` lost none. d15bcc54 loses them too, but counts them in `reads_maybe_lost` and logs it.

**Cause.** `Commits::Conclude` takes the status 0 for proof that every read is finished, unless a thread that has read is still at work. A reader that has queued its message is not.

**To reproduce.** This test for `tests/exec_pair` fails. With `os._exit(1)` all three messages are set aside.

```python
def test_an_exit_loses_no_queued_message(run, peer, port, aside):
    first = run("""
import queue
work, ours = queue.Queue(), listening().accept()[0]
def worker():
    work.get()
    end = time.time() + 0.2
    while time.time() < end: pass
    os._exit(0)
threading.Thread(target=worker).start()
while True: work.put(ours.recv(100))
""")
    association = peer.connect(port)
    for each in b"quit", b"one", b"two":
        peer.send(association, each)
    first.wait(10)
    run("ours = listening().accept()[0]\nwhile True: ours.send(ours.recv(100))")
    peer.send(association, b"last")
    assert b"two" in peer.await_last(b"last") or aside.file.exists() and b"two" in aside.payloads()
```
