# One pool of threads

**Decision.** The gateway has one thread for each core, and any of them runs a shard, sends or reads packets, or serves a busy connection. No descriptor wakes a worker: busy sockets are read at common ticks.
Under a light load the loop does it all itself.

## The problem

There were four kinds of thread, each with its own rule for waking and helping: `shards`, `packets`, `streams` and `clients`. Six cores had nine threads, and yet two cores idled at saturation.
The shards slept while the loop worked alone, and the others displaced them in the fork. A wake-up costs each side 11 to 14 µs.

## The design

- A *job* is a send queue, a socket's reader or a lent connection. It runs in steps of about 100 µs, on one thread at a time, and says when it is next due.
- Each has a *patience*. Until that has run out, a fork goes first and nobody is woken for it. This one number replaces the estimates of what a packet costs.
- A fork wakes as many workers as its recent tasks were worth.
- A connection is taken back at once, between two steps. So a stream needs no states of custody, no eventfd, and only one way to be read.
- A worker tells the loop of input by `Watch::Ring`, which makes a system call only if the loop sleeps and heeds it.
