# Messages that can be neither given again nor dropped

[The pair now holds them](pair-holds-set-aside.md), and the file is only a fallback.

**The problem.** With [output commit](exec-output-commit.md) a few messages are still left over. A program has died after an outside effect, and before it came to rest.
Or a message kills each program that reads it. Or the pair has lost its state, and the sidecar or a spool has the last copy. Before, all of these were a number in a log:
for 289 messages that 100 kills of osmo-stp had lost, the successors reported 21,436 reads in doubt, and named none.

**Where to keep them.**

| option | why not, or why |
| --- | --- |
| In the pair's state | It would be replicated. But the last copy of a backlog exists only because that state is gone, an application's checkpoint holds 64 KiB, and a mate of 1.0.0 could not read a new fact. |
| Unconsumed in the mailbox, for ever | An association is consumed in its order, so one such message would close its receive window. |
| A file for each message | A backlog of thousands needs as many syncs, and feeding back needs a state that changes in one step. Not built. |
| **One SQLite file for each application** | One transaction for any number, a unique name so that saving twice changes nothing, and the operator's command can use it while the sidecar does. The project links SQLite already. |

`src/aside` knows nothing of sockets or sidecars. Its items are named as `hitless spool export` names them, and its commands take a store, so a gateway can use both for a mailbox.

**Who sets a message aside.** The successor does, when it meets a message that the association's checkpoint marks. So the death of the program, of the sidecar and of the machine are one case,
and the message is on the machine where it can be fed back. The store is synced before the commit that consumes the message. Only what has no successor is set aside by the sidecar that has it:
the reads and unread messages of one process of several, and last copies.

**A last copy is saved when the state is lost,** and not when the program ends, since the sidecar may be killed first. It is removed once the program has read it and has come to rest.
The same rule removes a message that was fed back. The store says `fed` before the program gets it, so a crash leaves it listed and never feeds it twice.

**A deadly message.** The first design had a doubtful commit before each message after two deaths. That is not needed: the sidecar outlives a program that a message kills, so it can write the count of deaths into the
checkpoints of just the associations with undone reads. After two deaths in a row those messages are given one at a time, and the one that is alone at the third death is set aside.
A count for the whole application would have been reset by the progress of the other associations. A kill from outside counts too, since the kernel's killer for want of memory looks the same.

**If the store cannot be written,** the messages are logged whole, in the form that `import` takes. To refuse to start would have broken programs whose user has no folder to write in. A spool is released only when the store has all of it.

**Cost.** The file is on one machine. After a takeover by the other twin the operator must `export` and `import`. The sidecar's one thread waits for each sync.
