# A replaced key went on working, captures were readable, and multicast was answered

Review: B28, X8. Found by an outside review. Status: mended.

**How it showed.** After an application's key was replaced and both machines reloaded, the old key's holder kept the mailbox. `hitless capture -w` wrote subscribers' messages with mode 0644. An INIT to ff02::1 drew an answer from each machine. Where one interface carried both the service and the management address, a peer could read the status and the metrics.

**Cause.** A credential was checked only in the handshake. The capture took the caller's umask. A raw IPv6 socket gets multicast whatever it is bound to. The admin port judged a caller only by its interface.

**Fix.** Each connection keeps what it was admitted on (`Credentials::Proof`), and is closed when a reload takes that away. The capture is 0600. The socket turns `IPV6_MULTICAST_ALL` off.
On a shared interface the admin port hangs up on any address that could open an association (`Readers`). It spares one that no setting names, if that is in the management address's subnet and no service address is: such a host is on the management network. With `monitors` it answers only those and the two machines.

**Test.** `ConnectionsTest.ReplacedKeyLosesItsConnectionAndNoOtherDoes`, `test_capture_has_both_directions_of_the_chosen_association_and_no_other`, `NarrowPath.PacketToAMulticastGroupIsNotTakenForOurs`, `AdminTest.PeerOnASharedInterface*`, `AdminTest.MonitorsAlone*`, `AdminTest.PeerThatNoSettingNames*`, `test_a_peer_that_no_setting_names*`.

**Cost.** An application whose key is replaced, or which is removed from the file, is cut off at the reload. Its messages wait. One new key. On a shared interface, a monitor or `hitless fleet` at any address that could be a peer's must be listed in it, or is blind from the upgrade on.

Attacked: the reproducer of the key held. `monitors` shut out the mate's commands, which is mended: `test_monitors_do_not_shut_out_a_mate*`. An upgrade from c223497 cut a load balancer in another subnet off from `/health`, and nothing had warned. `hitless check` now does: `test_check_warns_that_monitors*`.
