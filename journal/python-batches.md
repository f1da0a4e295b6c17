# What a Python program has received

In Python an event is the program's once it has been taken from its batch, and every other event comes again.
A batch is a view of a queue that stays in the client, and nothing commits that queue until it is empty.
This replaced 294 lines that guessed, from bytecode, reference counts and the heap, whether a batch had been seen.

## The problem

The library counted a whole batch as received, and the next `receive()` committed it. One `ValueError` in the loop's body, caught
outside the loop, lost 96 of 100 messages against real gateways. A `break` did the same. Nothing told the program.

Earlier mends ([1](bug-interrupted-receive.md), [2](bug-exception-through-a-coroutine.md), [3](bug-progress-takes-a-batch.md)) protected only a batch that was wholly untouched,
by asking why it had been freed. Each new way to free one needed a new case, and three were still open: two losses and a repeat.

## Options

| option | result |
| --- | --- |
| Go on guessing | It cannot help a batch that is half read, since the exception is the same as one after the last event. |
| Return one event from each `receive()` | Exact, but every existing loop breaks, and each event costs a call and a commit. Not built. |
| A view of a queue (chosen) | Loops work unchanged. `test_batches.py` breaks off in twelve ways, twenty times each, and gets each of 100 messages once. |
| The same, and `commit()` consumes just what was taken | The library's ownership, losses and tally advance as it hands events over, so it would have to take them back. A refusal that names the cause is as safe. Not built. |

The iterator is made of `itertools.tee`, `islice` and a list's iterator. All are native, so no signal's handler can run between the taking
of an event and its assignment to the loop's variable. A generator would have such a gap.

## What the first trial got wrong

- `batch[0]` took the whole batch, so `client.receive()[0]` still lost the rest silently. An index now takes only up to its event.
- `commit_progress` and `send` went through while a new `Resumed` was not taken, so the old ownership's state could be committed in the new one.
  They now raise `NotOwner`, as they do in C++ before `Resumed` is received.

## Costs

A program that never takes from its batches gets them for ever, and is warned once through `logging`. One that commits in the middle of a batch
is refused; it used to commit events that it had not seen. `pop` and `sort` are gone. `list(client.receive())` gives the old behaviour.
