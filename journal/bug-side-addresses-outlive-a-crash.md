# A crashed gateway leaves its side's link and management addresses

**Found by** the outside test of the fleet (fleet-8). Status: mended.

**How it shows.** In a pair with spares, a gateway crashes and stays down, and a spare takes its side. An application on the crashed gateway's machine cannot reach the spare, since the side's address is still local there. The pair stays unprotected, and after the mate's power cut no peer is answered (watched for 20 s). A stop with SIGTERM does no harm.

**Cause.** `src/host/death_watch.cc` removes only the service addresses.

**Fix.** The watcher removes all of the side's addresses, from the same list as `ClearSide`.

**Cost.** None.

**Tests.** `test_crashed_gateway_leaves_none_of_its_sides_addresses`, and `tests/outside/fleet/side_addresses_outlive_crash.py`.
