# The drill

**Decision.** The drill runs real processes in Linux namespaces, and its faults are real ones. A cut drops packets, and a power loss throws
away what the disk had not synced. Everything belongs to the drill's own namespaces, so a drill that is killed leaves nothing to clean up.

The drill is only worth running if its faults are real, and if it is quick enough to be run hundreds of times. All
figures are from a shared 32-core virtual machine, on which other work was going on.

## Checked against a stack that we did not write

Before there was a gateway, `--baseline` ran 10,000 messages/s each way over 2,000 associations and 60 peers.

| run | verdict | inbound p50 / p99 / worst | |
| --- | --- | --- | --- |
| no fault, 20 s | passes | 0.36 / 2.6 / 8.3 ms | 400,739 messages, no retransmission, 61 µs of CPU a message, 19 MB |
| killed, and restarted after 1 s | fails | | 2,000 associations lost, 2,000 ABORTs, 372 ICMP unreachables |
| address A cut, `tuned` | passes | 0.3 / 518 / 812 ms | 8,535 retransmissions |
| address A cut, `bare`, 75 s | fails on the stall alone | 26.6 / 64.3 / 67.6 s | nothing lost, no restart |

We expected 0.4 to 0.7 s and 62 s from earlier measurements, so we looked into the excess. In a second `tuned` run
(worst 743 ms) the worst wait of the median association was 410 ms, and that of the two busiest 720 ms, as expected.
The tail beyond that belonged to associations with under 2 messages/s. With `bare`, some 600,000 messages are released
at about the same moment to an endpoint that is already half busy, which is the likely source of the last seconds. We
did not separate it out.

The CPU figure is about twice that of a plain usrsctp echo (30 to 39 µs). The baseline also checks and records every
message and wakes for each send on its own schedule, so it is not the cheapest usrsctp endpoint that can be written.

## Clean-up: there is none

Named namespaces with an exit handler leak at every SIGKILL, and two drills collide on names. Instead the drill becomes
PID 1 of its own namespaces, holds each host by a file descriptor, and keeps its files on a private tmpfs. Disks are
loop devices with the auto-clear flag on nameless files. A test kills a running drill and looks for survivors.

Building 64 hosts takes 0.27 s, and from the command to 2,000 associations under load 0.8 s.

## Cutting a cable

| way | | |
| --- | --- | --- |
| `ip link set down` | not tried | the host would see its carrier go, a hint that a real failure need not give; and no one-way cuts |
| the `nft` command | 19 ms, at worst 35 | more than half of the takeover time that we hope to measure |
| libnftables in the drill's process | 0.6 ms, at worst 0.8 | chosen |
| an eBPF map | not tried | would be quicker still, but a user namespace has no eBPF |

The whole set of rules is replaced at each change, from the list of faults in force. Undoing each fault by its opposite
would go wrong as soon as two overlap on one host.

## Losing power

Killing the processes is not enough. The page cache would keep what the WAL never synced, so a WAL that forgot
`fsync` would pass. Each disk is therefore an ext4 of its own, stopped with `EXT4_IOC_SHUTDOWN` and no log flush; a
test sees an unsynced line vanish. The price is a slower sync: 1.5 ms through the loop device against 0.38 ms on the
disk beneath, so a lone primary looks a little worse here than it would on that disk. A tmpfs beneath would have hidden
the cost of the WAL altogether.

Rather than list what a reboot forgets, the drill moves the host's interfaces to a new namespace. With the remount that
takes 90 to 170 ms, which is the shortest power cut that it can stage. At first this was done at once. But it takes the
kernel's RTNL lock, which all namespaces share and which the survivor needs to adopt an address, so now it is done just
before the power returns.

## Impairments without netem

This kernel has no netem. nftables could lose and duplicate, but delay needs a queue, and `withhold` needs to follow
each association's TSNs. So one small program does all four, between two bridges, and only in runs that ask for it.
It uses packet sockets and not taps, as `/dev/net/tun` may be closed to ordinary users.

`withhold` cuts the chunk out of its packet. Dropping the packet would also hold back whatever is bundled with each
retransmission.

## What went wrong

- The baseline's source address was first rewritten in the switch when A was cut. A user namespace may not rewrite
  packets with nftables, so now the host's route changes instead.
- Guests would not boot without root: `mount` is setuid, and in a user namespace its owner is nobody. They use busybox's.

## Each machine has cores of its own

At first every process of a drill shared all the cores. On a quiet 32-core machine `rated` then failed, with an outbound
p99 of 11.5 ms, and passed at 2.4 ms with `realtime_priority = 0`. Our reading is that the kernel wakes a peer or the application on
the core that sent it a packet, where it waits behind the gateway's `SCHED_FIFO` thread. Guests, which are pinned, starved too.
Real peers do not share a core with the gateway. So, given 24 cores, the drill reserves six for each machine and keeps
all else off them. The workloads and their limits are the same, and `--cores 0` gives the old arrangement.
