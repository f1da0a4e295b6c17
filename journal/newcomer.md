# A newcomer follows the manual, under systemd

Can somebody install, use and repair a pair from the manual alone? **The reader was a model**, playing a telecom engineer. It read README.md, CHANGELOG.md, docs/,
packaging/, the installed headers and examples, and `--help`, but no source or test. It succeeded, with one failed start, at the instances.

## The site

Three `systemd-nspawn` containers of a fresh Debian 12 ran systemd as PID 1, each in a network namespace on three bridges. They had `CAP_NET_ADMIN`, `CAP_BPF`, `CAP_IPC_LOCK` and the call `bpf`.
The packages were those of 4f0191ab, and their units were unchanged. The fence attached.

A power cut took a machine off the bridges and killed its PID 1. The page cache survives that, so no unsynced write was lost.

The peer was `/usr/lib/usrsctp/client`, over UDP, with one association and under 50 numbered messages/s for each pair. Every answer was compared, in order. Stalls were not timed.
`hitless-peer --help` does not describe the files that it requires, so it was not used.

Three pairs shared the two machines: `hitless.service` with a Python application, and two of `hitless@.service` with a C application and with a plain socket server under `hitless exec`.
The first two numbered their answers from their checkpoints.

## What worked

| trial | result |
| --- | --- |
| deployment.md, steps 1 to 4, word for word | All 100 came back. |
| The primary's power cut, its boot, a switchover, `SIGKILL` for each application, and a drain and restart of one pair | 1,700 of 1,700 on each pair |
| Both machines cut and booted | 400 of 400 on each pair, and `WalResumed` |
| The package installed again, then `systemctl poweroff` on the primary | No gateway restarted for the package. Three switchovers, and 1,100 of 1,100 on each pair. |
| Both cut with 100 messages unread, and one booted | A cold start after 15 s. The manual's loop read all 100 from the spool, and the mate's late copy repeated none. `hitless exec` set its 100 aside. |
| Both cut again, and the spool `echo/aside` piped into `mailbox import` | All 100 were set aside again. |
| A message that aborts the application | `max_deliveries = 3`, by `reload`, set it aside, with 900 of 900 others answered. So did `mailbox skip`, with 300 of 300. |
| `hitless clean` for one instance | 250 of 250 on the other two |
| exec.md's osmo-stp, without ASPs | The twin became the owner at a power cut. |

Not tried: etcd, Prometheus, spares, BGP, and peers directly over IP.

## Faults of the product

Of these, 2 to 6 are mended: lines carry their priority, and the messages name those causes. For 1, the command now says what stays. It does not release by names, because an operator who removes
a provisional spool of a living lineage would then release messages that nobody has read. In 7 the time stays unknown, since the core has no calendar. The two encodings of 8 stay.

1. **A spool that is removed by hand comes back.** With b away, `spool remove` on a said "No application will get what it held". Then b booted, and the application got all 100 messages from b's copy.
   An operator who has acted on the export gets duplicates. The application's own release does cover a late copy. The manual promised "every machine's copy", and now says what happens.
2. **Every line reaches journald at priority 6.** So the runbook's `journalctl -u hitless -p warning` printed "No entries" after a takeover and an error. The runbook now searches the text.
3. After 46 crashes over one message, `status` said only that the application was not attached and stalled, and `doctor` advised giving it both endpoints.
4. `hitless init` prints bare commands as the next steps, where the package has units. For an instance it does not name the applications' port.
5. An application that reaches another pair's port is told to check its name and credential. The cause is the endpoint.
6. A folder that the gateway may not enter gives "Permission denied; name another with --config". `doctor`, as root, does not notice the cause.
7. A message that `max_deliveries` sets aside has no time: `list` shows `-`, and the export has 0.
8. `mailbox export` writes `payload` in hexadecimal, and `spool export` in base64. `mailbox import` refuses an ordinary spool with a JSON library's exception.

## What was mended

- **An upgrade left systemd with the old unit.** debhelper omits `daemon-reload` with `--no-start`. After a repacked package that raised `LimitNOFILE`, the manual's restart warned and kept the old limit.
  After a removal and a new installation, `systemctl start` failed. The new `postinst` reloads. It was tried by splicing it into that package, where the warning went and the limit rose, and not by `make package`.
- **"Copy its files to `/etc/hitless/PAIR/`" gave a gateway that could not start,** because `scp` made the folder with mode 700. The section was also silent on the arbiter's restart and the applications' port,
  and `--config` is refused before the command. A fourth pair was then installed by the new steps, at the first try.
- The runbook had no way from a crash loop to `max_deliveries`, which is off by default, or to `mailbox skip`.
- Removing the package leaves the gateways running. The manual now says so.
- The manual took Python's module from `build/lib`, named no reference for it, and assumed root's `ssh` without saying so.
- The manual pages disagreed with docs/ on the exit status 4, and on the rate with `--fence-every-send` (2,000 against 1,000). They now follow docs/. The rate was not measured.

Left as it was: `count.py` is in `libhitless-dev` and not `python3-hitless`, `examples/m3ua` is in no package, and the installed manual's links out of docs/ lead nowhere.
