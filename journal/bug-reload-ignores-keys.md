# `reload` ignored some keys

Review: B26. Found by an outside review. Status: mended.

**How it showed.** After `packet_rings = false`, `reload` said that nothing had changed, and the firewall stayed bypassed.

**Cause.** `SettingsOf` lacked that key, `router`, and most of `[bgp]` and `[spares]`.

**Fix.** Each has a part of its own, so the older parts still compare with 1.0.0. Those that only bird needs are accepted and named; the others are refused by name.

**Test.** `EveryKey.ChangesTheSettings` asks the parser for the keys of every table, and changes each. So a new key cannot be forgotten.

**Cost.** None. The mate's `interface` and `router`, and a group that nothing uses, still change nothing, because this machine does not use them.

Attacked: on a running pair, a changed listener, `allow`, dial, permit, named peer, both limits on associations and `on_role_change` each took effect, and five other keys were refused by name. `send_memory` reaches an application only when it next attaches, as its documentation says.
