# A fleet's logins

**Decision.** A client logs in to etcd only at a member that has just refused it, holds back at random while that member is slow, and waits
30 s for the answer. It blames its token for a silence only if a request without the token is answered meanwhile. [Two later runs of the fleet](site-loss-of-300-pairs.md#a-herd-that-feeds-itself) made that stricter. `fleet status` spreads its
questions over one second.

**Problem.** etcd checks each password with bcrypt, which takes about 60 ms of a core at its default cost. Our tests set `--bcrypt-cost 4`, so they never
saw what that does. A gateway logged in at each member that it asked, gave up after 2 s, and began again at once. etcd finishes a check whose caller has left, so
with more than some 30 logins for each core, every answer came too late. No pair can take over meanwhile.

Forty pairs on three members that share one core, which is a little less than the guide's 50 pairs for each:

| trigger | before | now |
| --- | --- | --- |
| the runbook's restore | 0 protected after 60 s | all within 20 s |
| signed tokens, and one user is added | 0 after 40 s | all within 10 s |
| etcd is away for 10 s | unprotected for another 20 to 30 s | all within 10 s, and nobody logs in |

These were sampled every 10 s, once each.

## The rules, and why

- **Ask first, without a token.** The refusal costs etcd next to nothing. It shows that the member is alive and has a majority, so a long wait for its login is safe.
- **The time that the refusal took is the only sign of the other gateways.** Above 100 ms, the login is put off at random by up to 40 times the excess. A lone gateway, or one whose
  signed token has just expired, finds etcd idle and logs in at once. A fixed random delay would have slowed those too, and with them a takeover.
- **A second login goes only to an idle member,** 150 ms after the first. That covers a member that dies during a login, and adds nothing to a busy cluster.
- **Failed logins pause,** doubling up to 8 to 16 s. A wrong password costs a bcrypt too.
- **An outage is no reason to log in.** A restored cluster does not refuse an old token: it waits to reach the place in the log that the token names. We used to log in after any 4 s of
  silence, so each outage ended in a herd. Now a member must answer without the token both before and after it has failed a request with it. That adds 2 to 4 s to the recovery from a restore.

A request with a good token takes the same way as before, so a takeover does.

`Herd.FleetLogsInAfterAColdStartAndAfterARestore` has 100 clients, one core for etcd, and the guide's election timers. Its whole time, with three runs side by side on a busy machine:

| | seconds |
| --- | --- |
| before | It fails, since the cold start has not ended after 45 s. |
| all rules but the holding back (`kPromptAnswer` set to 100 s) | 64, 65, 62 |
| all rules | 32, 45, 41 |

We expected the long wait to be enough. It does drain, but slowly. We take it that a hundred checks at once starve etcd's own heartbeats, and that the elections fail logins which have been paid for. We did not trace that.

**Not done.** `--bcrypt-cost 4` is harmless for the pairs' random passwords, but it weakens those that people choose, and cannot be relied on in an etcd that others run. Client certificates
would need no login, but the JSON gateway does not take them as users.

## `fleet status`

It asked 100 pairs at once, and each node reads etcd before it answers. With 50 pairs and etcd on two cores, that made 3 to 48 of them say "unprotected", for up to 0.4 s. A node's routine reads follow
from its last one, so the command also put the fleet's reads in step. It now begins with one pair every 25 ms, or faster so that all are begun within a second. In five runs no pair lapsed.
