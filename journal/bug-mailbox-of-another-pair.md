# An application took another pair's mailbox
Review: B31. Found by an outside review. Status: mended.

**How it showed.** On a shared spare, one pair's application consumed another pair's message. With a wrong endpoint, two pauses made the library end a sound gateway's lineage.

**Cause.** A spare had one `application.sock` for every pair, and nothing in the protocol named the pair.

**Fix.** A machine that serves a pair not its own listens on `for-PAIR.sock`. `Role` names the pair, and the library keeps to one (`PairChoice`): that of `Options::pair`, or that which the key file's first line names, or else the one on which all its endpoints agree at the start.
It waits for a silent one, which may be the only right one, unless another's `Role` lists it as its pair's own. That one must have been reached at a listed address too, or by a Unix socket: behind NAT, two pairs may have the same addresses.
`hitless init` writes that line, so the documented way of connecting is safe, under `hitless exec` too. The key is the hash of the whole file, so an older library or gateway can use it.
The library reports any other pair as `Refused`, which the review's test did not expect.

**Test.** `tests/mailbox/pair_choice_test.cc`, `EndpointOfAPair.*`, `tests/exec_pair/test_start.py`, `test_the_key_that_init_writes_keeps_an_application_to_its_pair`, and `MachineThatServesAnotherPairDoesNotOfferItUnderTheUsualSocket`.

**Cost.** An application that names no pair cannot start while an endpoint that nobody lists is silent: one behind NAT or a proxy, or the Unix socket of a gateway that is stopped. `Reachability` says why.
`Role` is about 40 bytes longer. Renaming a pair needs a restart of its applications, with `pair` or a new key file.

**What failed.** The library first waited only 100 ms for a silent endpoint. A wrong one that alone answered in that time won. Then it waited for all, and could not start while a machine was down.
Then `Role` listed socket paths too, but a machine that holds a side of one pair may have that path for another.

**Limits.** Nothing can tell an application that names no pair that all of its endpoints are wrong, or that the one socket which answers is of a pair in another network with the same addresses. Nor can it tell two pairs of one name, or a gateway of 1.0.0, which names none.
To demand the name was weighed again. A program with another pair's key finds that pair's name in the key's first line, so it would gain nothing. It would help where pairs share a credential, and would stop every program that uses a local socket or a key made by hand. It stays a known issue.

Attacked: a silent right endpoint, a start beside one machine, and shared addresses and paths each broke it, and are above. With one gateway killed, a twin, addresses, host names, `hitless exec` and a gateway of c223497 started. A stranger gets no `Role`. Certificates were only read.
