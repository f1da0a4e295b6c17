# A routed pair says "protected" though its router refuses its routes, or BFD is not up

Review: W20 and S16 of [the ledger](ledger.md). Status: open.

**How it shows.** With a router that takes from each machine only its own address, both say "protected", and adoption cannot work. They say so too while BFD is not up,
which is for up to a second after BGP; an uplink that fails then is given up only by BGP's hold timer, after 3 s. Peers wait, and nothing is lost.

**Cause.** The gateway's session ends at the local bird. It sees neither what the router accepts nor bird's BFD.

**A fix** for the second would read bird's control socket, as `hitless doctor` does. The first needs a trial of the mate's address, which would draw the peers' traffic. Neither was tried.

**Tests,** expected to fail: `test_pair_is_not_protected_if_the_router_refuses_each_machine_its_mates_address` and `test_pair_is_not_protected_until_bfd_is_up`.
