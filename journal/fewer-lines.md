# The search for code that can go

The aim was a product, without the proxy, with fewer lines than 2.0.1 (8d79fdb8). **It was missed.**
`git ls-files src client exec | xargs cat | wc -l` gives 105,905 for that version. It gave 112,632 before this search, which found 139 to remove.

## What each step did

| step | lines |
| --- | --- |
| One table of the settings, one list of the machine's addresses, one distance between words, one socket address, one wait for a safe stop, and five members that nobody used | -135 |
| `Arbiter::HasConfirmedSince` for a rule that was written twice, and other names for the `Verdict`s that were not the pair's health | -4 |
| `node::Work`, the one interface of the three roles. `Departure` and `DiskTrial` no longer take the node's `Context` | +68 |

The simulator's digests were the same before and after `node::Work`, on 98 seeds in seven configurations.

## Where we looked, and found little

- **Code that no program reaches.** A search of every reference with libclang found about 25 lines, and `wire/print.*` (128), which only tests call.
- **Copies.** Of 257 pairs that a search for duplicates reports, 8 are alike in more than their shape.
- **What [proof-only](proof-only.md) made needless** is gone. `Disputes` are now the applications' vouchers, and `Orphans` belong to the salvage of a damaged WAL.
- **Exec's inference** is gone. `Cadence` only times the commits.
- **What is left of 1.0.0 and 2.0.0** reads stored data, which must open.
- **One store for spools, set-aside messages and retained reads** would need new facts, and the old readers would have to stay. So it adds code.
- **`NoteConsumed` and `Extract::NoteLastCommitted`** have eight lines each. One names a message by its association's id and the other by its tags, and only one counts. The filter by id is one call in each of its two places.
- **Libraries.** SQLiteCpp would save 75 lines, but Debian has it only as a static library. `sd_notify` would save 20 for a new dependency. libmicrohttpd cannot evict connections by their source.
- **Reading.** We read about a third of the product: the commands, the daemon, the configuration, the arbiter, the kernel's side, the node and the health checks. Twins were about 2% of that, and `src/health` had none.
  We did not read `src/sctp`, `src/mailbox`, `src/pair`, `client/core` or the bodies of `exec/`.

## What would reach it

Only dropping what the documents promise. The largest features that stand apart are the retained reads (1,800 lines), the spares (1,200 in files of their own), the Go agent (1,050) and the routes by BGP (700).
All four together would not be enough. The growth since 2.0.1 is spread out: `src/mailbox` has 1,000 more lines, `src/cli` 770, and `exec/replay`, `src/spool` and `client/core` over 500 each.

## The developers' loop

`make check` has a build of its own, with `-Og` and five files to a unit. On a busy machine a unit of the node or its tests takes up to 48 s, where the whole folder took 85 s and its tests 125.
The cases then get 15 s, those that are named like the edit first. The first build of the node's tests takes about 20 minutes of one core, and an edit of a widely included header up to as much.

`tests/sites.py` builds the sites of `tests/client`, `tests/disks`, `tests/exec_pair` and `tests/stored`.

## What remains

- `tests/operations` still builds its own sites, since it has namespaces and goes through `hitless init`. So does `drill/exec_bench`. The drills and the promises' rig do so on purpose.
- Besides the roles, eleven classes of `src/node` still take the whole `Context`. `FollowerDisk` and `RelayFork` use two of its members, and are the easiest to free. Its six fields about the WAL belong with the log.
- `config.single` is tested on 39 lines.
- Nobody calls `Log::turn_has_facts`, `WalMark::Reaches`, `PrimaryRules::asks_for_waiver` or `mailbox::Store::tables`. Each is one line of a widely included header, to go with its next change.
