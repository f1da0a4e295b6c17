# The documented procedures, followed under load

Someone who wrote none of the code followed [operations.md](../docs/operating/operations.md) and [the runbook](../docs/operating/runbook.md) at 36d93bf, on a site of [the rig](../tests/promises/README.md).
It carried 400 associations and 8,000 messages a second each way, and every message was checked. The commands were the documents', with this site's addresses.
SIGTERM and a new process stood in for `systemctl`. A ✓ means that no call dropped, no message waited for 3 s, and the commands said what the documents do. "And a cut" means that the primary then lost power.

**One procedure dropped calls: adding a service address.** That is mended.

Fourteen of the procedures, that one among them, were then run twice more. No call dropped in either run. In the first, `drain` twice [refused without cause](bug-drain-refuses-for-a-new-association.md).
The second, at c9d0259 with the fixes from 33e336e to 5635130, passed.

`make package` and the stages `library`, `documents` and `stp` of `tests/fresh` passed at a8ce2a8, after they had found that [the fence did not load on Linux 7](bug-fence-refused-by-newer-kernels.md).

| procedure | how it was run | result |
| --- | --- | --- |
| **operations.md** | | |
| `init`; restarting the arbiter | twice into one folder | ✓ |
| With etcd | three members, TLS, authentication, `add-user.sh` | ✓ |
| `doctor`, `status`, `associations`, `peers`, `history`, `capture` | on both machines, with `--json`, `--watch` and each filter; `capture` into tshark | ✓, but piped into `head`, `associations` [aborted](bug-command-aborts-at-a-closed-pipe.md) (mended). Its example lacked a column (mended). |
| `reset`, `block`, `unblock` | by name, on the standby; the block through a cut | ✓; only that peer's calls ended |
| `switchover`, `--to`; `drain && poweroff` | each role, and while unprotected | ✓ |
| `maintenance on`, `off` | through a reboot and a takeover | ✓. Once, 0.2 s after its return, the pair was unprotected again for 70 ms. |
| `log --level`; `clean`; a wrong name | `clean` beside a running gateway, and after it | ✓ |
| `reload`, SIGHUP | a listener, a group, `monitors`, a key that needs a restart; and a cut | ✓ |
| Another arbiter | there and back, each with a cut | ✓ |
| Another `ports.link` | one machine at a time | No call dropped. Messages waited 4.2 s, which the page now says. |
| Changing the pair's key | three steps, `arbiter-key`, the standby's restart; and a cut | ✓ |
| Monitoring | each path on both machines; promtool; an unsigned command | ✓ |
| `fleet status`, `fleet roll`, forgetting a pair | one pair, and a copied record of another; a local command in place of ssh | ✓. `etcdctl` lacked `--user` (mended). |
| **runbook.md** | | |
| NoPrimary | both stopped; no arbiter; the mate with the only state away | No call dropped. Messages waited 3 to 7.5 s, the outage included. |
| NoPrimary, `begin-alone` | both disks and the arbiter emptied | As written; the calls had ended before. |
| Unfit | `limits`, `listeners`, `keys`, `standby-peers`, `standby-disk` | ✓. `status` has words, and not those names (mended). |
| Unfit, renumbering | a second service address, by drain and restart | **[Five calls dropped](bug-probe-from-a-foreign-address.md)** (mended), and one close was aborted. ✓ in both later runs. The old address was not removed. |
| NodeDown | a machine with an empty disk; and a cut | ✓ |
| SideVacant, NoSpareLeft | a spare, `reclaim`; `reclaim --force` with both holders dead | ✓; the latter began a new lineage, as written |
| ArbiterUnreachable | `doctor`, `etcdctl` | Without `--user`, a sound etcd looked unhealthy (mended). |
| MateNetworkDown, LinkStrained | the link cut; large frames dropped | ✓ |
| WalFailed | a lone primary's disk full; cured by the mate, and by room | No call dropped. |
| WalGivenUp | a full disk, `switchover` | ✓, but the pair was unprotected, where the page said protected (mended). |
| SpoolFailed, SpoolWaiting | a spool in memory, and a damaged one; `list`, `export`, `remove` on both | As written; the calls had ended before. |
| Unfenced | an `ingress` qdisc replaced, drain, restart; and a cut | ✓ |
| ExposedAssociations | `peer_failover_ms`; then adoption, and a cut | ✓ with short timers. The first helps only new associations, and `drain` refuses the second (both now said). |
| LoopStalls, LoopBusy, Retransmitting | `suspect_after_ms` and `io_threads` up and back; `path_mtu`, `rto_min_ms` | ✓ |
| ApplicationDetached | killed, and started | ✓ |
| Restoring the embedded arbiter | empty; an old copy with `--new-identity`; each with a cut | ✓ |
| Restoring etcd | a member replaced; an old snapshot with a new token; each with a cut | ✓ |

**Not run.** The site has no systemd, ssh, packages or Prometheus, so neither the units, `journalctl` nor the firing of an alert were seen. It has no routers, so nothing about BGP, BFD or the steering hook was.
Nor were `fleet roll` over several pairs, a full etcd, the renaming of a damaged spool, the flaws not named above, and the advice that ends at a cable, a switch or the application. The role hook is the rig's scenario `role-hook`.
