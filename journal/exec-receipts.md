# `hitless exec` finishes a message only on a receipt

A read is finished only by the program's word: a rest, an answer or a call, as the operator has declared, or else the protocol's own answer. Reads without a receipt go into the application's table, in the commit that consumes them. All guessing from counts of writes, turns, sleeping threads and memory is deleted.

## The problem, and how we knew

Three designs had refined a guess of which reads a program has finished. In 66 cells of `test_shapes.py`, 621 messages were unfinished. The list missed 298 of them, and 1,110 of its 1,433 entries were done.

No guess can do better. One program has finished a message and another holds it, and both make the same calls. To give it again repeats it in the first, and to forget it loses it in the second.

## The options

| option | result |
| --- | --- |
| The guess | Nine programs that hold requests, with three ends each: 727 unanswered, 5,578 listed, one association ended. Kamailio killed: 91 of 601 unanswered, 599 listed. |
| Receipts | The same programs: none unanswered, listed or repeated. Kamailio: none. |
| Replay with suppressed output | Not built. It needs a deterministic program. |
| Images of the process | Not built. They survive neither a crash nor an upgrade. |

The price is paid by a program with an unknown protocol and no contract. All of its retained reads are in doubt at each end, and its planned restart takes all of `--finish-within`.

## Choices within the design

- **An effect rewrites each open entry once.** The first design kept one number, the last read that an effect had followed. But an inherited request that the successor has yet to read lies below that number too, and a sidecar of 2.0.1 would drop the number. A flag in the entry has neither problem.
- **A forward has an entry of its own,** put by the very commit that has its write. In a step that is split, a flag in the request's entry would be committed before the write, and the successor would then withhold a request that no server has.
- **The answer to a forward stays in the table** until its request is finished. Otherwise a death between its read and the relayed answer would repeat the request.
- **A forward that fits two open requests is not followed.** A successor might pair them the other way round, and relay the wrong answer.
- **With no contract, M3UA's data leaves the table at a rest.** Only a relay passes it on. An MSC would otherwise fill the table, and have 65,536 messages set aside at each restart.
- **An exit is no receipt,** since a signal's handler may exit amid a message. But with no contract an orderly exit sets nothing aside, or each run of a tool would raise an alarm. Its reads are in doubt among the copies.
- **A deposed program is killed, and `hitless exec` exits.** To start it again in place would need a new filter, fence and shared memory, and every other end of a program needs a supervisor already. The old rule lifted the ban on effects once the program rested, so a twin that had put a message on a timer stored it after its successor had.
- **A step may hold a send buffer of answers,** and no longer 256 KiB. That is what the gateway's reserve is sure to take. To hold 4 MiB regardless would let a send return that the gateway then refuses.
- **A crash undoes no step that has the receipt of an earlier read** which could not be given again. That read would be set aside though it is finished. The step is committed, and its own reads are then open.

## What we guessed wrong

- A restart first ignored reads older than `--drain-for`. With a short one it then handed over amid a request, without giving it `--finish-within`.
- When a program's sockets went with a killed process, and a helper of it lived for another millisecond, all open requests were taken as exposed, and were set aside. What is left of the program is now watched for 250 ms.
- A message that only keeps a link up was finished by a rest under every contract. A program that never rests then had its ASP Up set aside, and held its restart up. Under `answer` and `call` it needs no receipt, since the replay has what counts.
