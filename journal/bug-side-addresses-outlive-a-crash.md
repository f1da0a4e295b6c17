# A crashed gateway leaves its side's link and management addresses

**Found by** the outside test of the fleet (fleet-8). Status: open.

**How it shows.** In a pair with spares, a gateway crashes and stays down, and a spare takes its side. An application on the crashed gateway's machine cannot reach the spare, since the side's address is still local there. The pair stays unprotected, and after the mate's power cut no peer is answered (watched for 20 s). A stop with SIGTERM does no harm.

**Cause.** `src/host/death_watch.cc` removes only the service addresses.

**Open.** The proposed fix is to remove all of the side's addresses, as `ClearSide` does. It has not been tried.

**Test,** expected to fail: `tests/outside/fleet/side_addresses_outlive_crash.py`.
