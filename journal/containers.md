# Containers, and why one peer is slow

`make image` copies the gateway and its libraries into an OCI archive with umoci, and makes `hitless exec` a folder with its own loader.
A peer's inbound wait comes from the notes that already gave its outbound one. `capture` reaches the other machine by a command that the operator gives.

## The image and the folder

| option | why not, or why |
| --- | --- |
| A Debian root with our package in it | It needs a mirror and root at each build, and brings a shell and apt. |
| The gateway and what `ldd` lists | Chosen: 18 MB. A steering hook or a role hook must be added to it. |
| A static `hitless exec` | Debian has no static form of several of its libraries. |
| A script that calls our loader | The image may have no shell. So the loader's path is written into the program, and the folder has a fixed place. |

The preloaded library must use the program's libc. With libstdc++ and libgcc linked in, it needed glibc 2.36, for `arc4random` and `_dl_find_object`. Dropping unused sections, and leaving libgcc shared, brought that to 2.34.

crun 1.8 refuses a host whose cgroups are hybrid, so the test uses runc. It is not part of `make test`, which must pass without root.

## One slow peer

**The wait.** A time on each message would cost every message. `QueueAges` notes the highest TSN twice a second, and takes the head to be the cumulative TSN less the unread messages. So one queue covers both a slow application and a lost chunk.
The peer's own counters would have hidden one stuck association among busy ones.

**Timers.** An edit of a `[group]` does not reach open associations, since an application may have tuned those. `timers` in a `[peer]` is the operator's word for that peer, and the sweep that renames associations applies it.
`path_max_retransmissions` is left out: a path reports its failure at the moment when its count passes that limit, and would never do so if the limit fell below the count.

**Both machines' packets.** The other gateway could capture and serve them. That would put libpcap and subscribers' messages into the daemon and its HTTP port, for a tool that is rarely used. A pipe from a second `hitless capture` took 70 lines.
