# An application took another pair's mailbox
Review: B31. Status: mended.

**How it showed.** On a shared spare, one pair's application consumed another pair's message. With a wrong endpoint, two pauses made the library end a sound gateway's lineage.

**Cause.** A spare had one `application.sock` for every pair, and nothing in the protocol named the pair.

**Fix.** A machine that serves a pair not its own listens on `for-PAIR.sock`. `Role` names the pair, and the library keeps to one (`PairChoice`): that of `Options::pair`, or that which the key file's first line names, or else the one on which all its endpoints agree at the start.
It waits for a silent one, which may be the only right one, unless another's `Role` lists it as its pair's own. A Unix socket's path counts only on a machine that has one of that pair's management addresses.
`hitless init` writes that line, so the documented way of connecting is safe, under `hitless exec` too. The key is the hash of the whole file, so an older library or gateway can use it.
The library reports any other pair as `Refused`, which the review's test did not expect.

**Test.** `tests/mailbox/pair_choice_test.cc`, `EndpointOfAPair.*`, `tests/exec_pair/test_start.py`, `test_the_key_that_init_writes_keeps_an_application_to_its_pair`, and `MachineThatServesAnotherPairDoesNotOfferItUnderTheUsualSocket`.

**Cost.** An application that names no pair cannot start while an endpoint that nobody lists is silent: one behind NAT or a proxy, or the socket of a machine that has neither side's address, as a spare. `Reachability` says why.
`Role` is about 100 bytes longer. Renaming a pair needs a restart of its applications, with `pair` or a new key file.

**What failed.** The library first waited only 100 ms for a silent endpoint. A wrong one that alone answered in that time won. Then it waited for all, and could not start while a machine was down.

**Limits.** Nothing can tell an application that names no pair that all of its endpoints are wrong. Nor can it tell two pairs of one name, or a gateway of 1.0.0, which names none.

Attacked: a silent right endpoint, and a start beside one machine. Both broke it, and are above. Each version's library against the other's gateway held.
