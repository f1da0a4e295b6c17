# A reload that renamed a peer lifted its block

Found by a tester. Status: mended.

**How it showed.** After `block --peer eight`, the peer was renamed and the file reloaded. Its associations came back, while `peers` still listed the block. A named peer that was blocked by its address showed as `down`, which raises `HitlessPeerDown`.

**Cause.** A block holds a name, which is compared with the present configuration. The list of peers looked only for a block of that same name.

**Fix.** `reload` refuses to drop a name that a block uses. A named peer is `blocked` if each of its addresses is.

**Test.** `test_a_reload_does_not_lift_a_block` and `test_a_named_peer_is_blocked_once_all_its_addresses_are`, in `tests/operations/test_peers.py`.

**Cost.** Renaming a blocked peer takes two more commands.

**What that left.** A gateway that starts with the changed file gets the blocks only later, and refusing then would cost the pair its standby. `peers` says that such a block does nothing. A fix would store the addresses with the block, which changes the log's format, and has not been tried. A tester found two more ways, by reloads alone:

- The name stays, and its address goes. The reload is accepted, and the old address gets in while `peers` says `blocked`.
- The standby reloads a rename before it knows of the block, which comes later or has not reached it. The peer gets in after a takeover. In the first case the pair had said that it was unprotected.

The check compares only names, and only with the blocks that the node has at that moment. `block` takes no network, so such a peer must be blocked host by host, or taken off the `allow` list.

**How it ended.** A block now holds its networks, and the primary adds whatever the present file gives to its name. The refusal in `reload` has gone.
`test_a_block_outlasts_a_restart_with_another_name` and `test_a_block_outlasts_a_reload_that_moves_the_address` pass.

A cold start used to lift every block silently, so each machine now notes them on its disk. Two notes can differ, since either machine may have been away. Three ways to settle that were weighed:

| | why, or why not |
| --- | --- |
| The first primary's note wins | It silently lifts a block that was given while that machine was away. |
| A count for each selector, odd while it is blocked, and the higher wins | A machine that knew nothing blocks with count 1, and a returning one lifts that with its old count of 2. |
| **A random id for each block, and a list of lifted ids** | The union is right in any order, and needs no clock. The list keeps the last 1,024. |

The standby has the primary fetch its note only when it knows more, so an ordinary start or takeover costs nothing.
