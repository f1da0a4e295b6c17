# Two shipped recipes stopped all traffic, and the unit denied `mincore`

**Found by** the newcomer's test of the packages (newcomer-1, 2 and 6).

**How it showed.** A new key locked both of Kamailio's twins out. After a reboot osmo-stp did not start. An installed gateway never had huge pages.

**Cause.** `LoadCredential=` copies a key once. Debian installs osmo-stp disabled. `@system-service` lacks `mincore`.

**Fix.** Kamailio reads a copy of the key in its own folder, the recipe enables osmo-stp, and the unit allows the call.

**What failed, or was rejected.** Not built: a `reload` that refuses to remove a key which an attached instance still uses, since that is also how a stolen key is revoked.

**Cost.** The operator replaces one more file at a change of key.

**Test.** `packaging/units`, which reads the files. The outside scripts' controls make these same changes by hand, and passed.
