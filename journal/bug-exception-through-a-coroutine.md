# In Python, an exception that had passed a coroutine lost an untouched batch

Review: new. Found by a tester. Status: mended, by [the rule for batches](python-batches.md). Before that it was partly mended.

**How it showed.** A step received a batch and awaited a database before it read the batch. Each timeout of `asyncio.wait_for` or `asyncio.timeout`, and each `raise … from`, lost the batch: 100 of 300 messages. The guide says that it comes again.

**Cause.** [The batch's destructor](bug-interrupted-receive.md) knew a dying traceback by its reference to the running frame. The frame of an ended coroutine has none. And with `asyncio.timeout` the task still keeps the exception at the next `receive()`.

**Fix.** An untouched batch also comes again if it is freed at the end of an `except` clause, by the event loop, or by code that was not among the calls which received it.
If it is still alive at the next call, the collector is asked who holds it. It comes again if only ended calls do. The same program now loses none.

**Test.** `tests/client/test_exceptions_elsewhere.py`.

**Cost.** A batch that one task or thread receives, and another drops without taking an event, can come again, flagged, up to 16 times. Meanwhile `commit()` raises. A search walks the heap.

**Open.** A program that queues its batches untouched would pay for a search at each, so a client stops searching after 16 in vain (`*after_many_were_queued`). Python 3.10 never searches, since it names the frame of a waiting coroutine as a holder too.
Nothing cheaper tells a queue from a kept exception: either holds one reference.

Attacked: fifteen programs that take their events, through threads, queues, tasks, generators and `fileno()`, lost and repeated nothing under Python 3.10 to 3.13.

**How it ended.** The guessing was deleted: [an event is the program's once it is taken from its batch](python-batches.md). `tests/client/test_batches.py` tests that rule.
