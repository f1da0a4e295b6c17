# A newcomer's trial

**Decision.** Someone who had read neither the source nor the journal followed the README, the guides and each recipe on fresh machines, from the packages.
Every block of commands worked as printed, but the prose around them left ten things to guess, and one recipe's settings did not start its program. We mended the guides, the packaging and six messages, and `tests/fresh` now follows the proxy's guide too.

The newcomer was a language model, and it made the mends too. Its times are those of the commands. **No person's reading and typing was timed,** so "ten minutes" is shown only as far as one block of 20 s goes.

## The machines

Three Debian 12 trees from debootstrap (`minbase`, with systemd, ssh and iproute2) were booted by systemd-nspawn, on bridges in a namespace. apt's cache was filled beforehand, so no time includes a download.
A power cut takes a container off its bridges and kills it. The host's kernel has no SCTP, so servers and peers ran in Debian's user-mode-linux. All shared five cores of a busy host.

`make package` worked at the first attempt, in about 6 minutes beside other builds, and lintian found nothing. The first runs had the packages of 0e21953c. Most guides were followed again once mended, with those of c06af806.

## What was run

| guide | until the pair was ready | faults | result |
| --- | --- | --- | --- |
| The proxy, with two osmo-stps and two ASPs | 18 to 20 s | the primary's power, then the working STP's | The ASPs kept their associations. The first fault lost nothing. At the second, 26 of 817 messages did not arrive, and all were among the 27 listed as `in_doubt`. The stall was 4.1 s. In another run `mailbox feed --force` brought all 26, and one twice. |
| The proxy, with two freeDiameterds | 20 s | the same | 263 of 263 requests were answered once, the slowest after 4.3 s. |
| The proxy, with two AMFs of Open5GS 2.8 and UERANSIM's gNB | 18 s | the same | One NG Setup. The second AMF took the gNB, which was sent a Reset. |
| osmo-stp under `hitless exec` | 24 s | a restart, a kill, a power cut | 606 of 606 messages, in order, the slowest after 0.09 s. |
| freeDiameterd under `hitless exec` | 20 s | a kill of each twin, a power cut | 323 of 323 and 324 of 324 answered once, the slowest after 1.05 and 0.56 s. |
| The AMF under `hitless exec` | 17 s | a power cut | One NG Setup. The twin inherited the gNB, which was sent a Reset. |
| Deployment, with monitoring, the upgrade's steps, etcd and both restores | 23 to 58 s | a kill | All 100 messages came back. So they did from the README's Python program. |
| The upgrade from the packages of 8d79fdb8, with osmo-stp under `hitless exec` | | the gateways, the arbiter, the twins, and then a power cut | 793 of 793 and 866 of 866 messages, in order, the slowest after 0.13 s. |

The demo's command passed on eight cores, at a third of its full scale.

**Not run:** real machines or a kernel of Debian's under the gateway; UEs, or any part of the 5G core but the AMF; Open5GS's own packages, since we built the AMF from its source; the sections on several pairs, two networks, routed sites, spares and containers; Kamailio's unit; `make demo` and `make test` in a fresh tree.
The ASPs and the Diameter client were scripts of ours. freeDiameterd had no application, so its answers were errors.

## Where the newcomer had to guess

| place | what was missing or untrue | now |
| --- | --- | --- |
| README | It did not lead to the packages, or say that three machines are needed. Its worst known issue was mended meanwhile. | It leads to the pool. |
| Every guide | Root on c must be able to log in by `ssh a` and `ssh b`. The reader must configure all addresses but two. The firewall's table came last. | "The machines" says so first. |
| The proxy | "A protected pool" ended with a pair that says `PARTLY PROTECTED`, since no peer has tested it. The last command can show the backends as `unknown`. | It says what to expect. |
| The proxy | It gave no time for a backend's death, and did not say that an STP then misses messages, or how to deliver them. Our first mend said `mailbox feed`, and the second run found that this refuses without `--force`. | It says all three. |
| The proxy | osmo-stp logs an unknown ASP every 2 s, which is the pair's check. | It says so. |
| Diameter | With the recipe's settings freeDiameterd did not start: it demands a certificate unless `SecPort = 0`. | The recipe has a whole file. |
| Diameter, AMF | The reader had to edit another recipe's block in two places, and write the AMF's unit. | One line differs, and the unit ships. |
| STP | `journalctl -g owner` also shows a twin that has stopped working. | The later line counts. |
| Upgrading | Nothing said when to upgrade the arbiter and the applications. | The changelog has six steps. |
| Configuration | "The node whose name sorts first is the first primary": b was, when both had waited for the arbiter. | It holds only if both start together. |

## The packages

- **An upgrade did not have systemd read the new units,** so the operator's restart ran 3.0.0 under the unit of 2.0.1, with a warning. debhelper reloads only for units that it restarts. The package now does it.
- **Most links of the installed manual were dead.** See [the manual](the-manual.md).
- `tests/fresh` failed in its trial of the capabilities, because a gateway without `CAP_NET_ADMIN` now refuses to start. It takes that as the lack of a role, which it already accepted.

## Messages

The newcomer made about thirty mistakes on purpose, such as a forgotten `chown`, no arbiter, host names for backends, and ten bad edits of the file. Nearly every answer named the cause and the remedy. These misled, and are mended:

- `status` promised a stall of 1.2 s for the loss of a primary that had no standby.
- `drain` promised "no stall longer than 0.0 ms".
- `check` counted no listener for a pool.
- A missing file did not point to `init`.
- `init` had the reader start the arbiter by hand, in other folders than the unit's.
- A bad inventory did not say which word was wrong.

These are left:

- `reload` calls a change of a pool's `local_addresses` a change of `permit`, since that is what it becomes. The names are also what the two machines compare.
- `balance = together`, without quotes, gets the TOML library's "expected 'true'", with the right line.
- `status` counts retained reads as "holding inbound", even with no association. The reference now says so.
- Nothing but the log says which twin works.

## Files as people save them

We wrote two configurations, two key files and an inventory again in 88 ways, such as with CRLF, a byte order mark, stray spaces or other scripts. None was misread.
Those that were refused had wrong values, were empty, or were not TOML (bare CR, a no-break space, a Markdown fence), and each message of the configuration had its line.

## The last repeat

These ran on two cores, with the packages of 451525d2, whose product is that of a9be1ab4.

- `tests/fresh/follow_proxy_guide.py`: the pool was healthy 30 s after the first command, and 100 messages came back once and in order through a power cut. It had also passed with the product of d014094f, after 36 s.
- osmo-stp under `hitless exec`: 610 of 610 messages, in order, through a restart, a kill and a power cut.
- The upgrade from the packages of 8d79fdb8: 862 of 862, in order.

The other recipes were not repeated with these packages.
