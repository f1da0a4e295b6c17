# A former primary that was restarted as a single gateway resumed its stale WAL

Review: new. Found by a tester, in attacking [the stand-in](bug-single-gateway-resumes-a-stand-in.md). Status: mended.

**How it showed.** With `wal.always`, a primary died, and its successor SACKed more and died too. The first machine was restarted as a single gateway. It resumed the lineage, without what the successor did.

**Cause.** Only the arbiter's record shows that there was a successor, and a single gateway took its WAL's word for the record.

**Fix.** A WAL is [resumed only at home](bug-primary-believes-the-former-store.md), and a single gateway has a home of its own. It spools a pair's WAL, and begins another lineage.

A WAL of c223497 tells no home, so it must show that a single gateway wrote it. Every association of a pair names an address of each machine. So the WAL must have an association, and none may name an address that the gateway lacks.
In case it has been given its mate's address too, no peer may have reached the second machine, and `state_dir` must lack the file `pair`, which c223497 writes once it has heard a mate.

**Tests.** `WalOfAFormerPrimary.*IsNotResumedByASingleGateway`, `WalOfAnEarlierVersion.*`, and two mutants. By hand, a real single gateway of c223497 with a usrsctp peer kept its association through the upgrade, whether it was stopped or killed.

**Cost.** The last primary cannot show that it was the last, so its associations end too if it is made a single gateway. No document promised that they would last.
A single gateway spools its own WAL once, at the upgrade, if it has no association, if it loses an address in the same restart, or if its machine was once in a pair.

**Limit.** All three signs are missing only if the gateway takes both machines' addresses, no peer had reached the second machine, and that file was removed. To refuse every WAL of c223497 would close that too, but end the associations of every single gateway at its upgrade.

Attacked: the rule of the homes by its test and by reading.
Attacked on the real programs: a former primary of c223497 spooled its WAL, even with both addresses and after `hitless clean`, and a single gateway kept its association through eight kinds of upgrade and downgrade.
