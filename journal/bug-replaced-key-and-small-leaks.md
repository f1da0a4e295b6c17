# A replaced key went on working, captures were readable, and multicast was answered

Review: B28, X8. Status: partly mended.

**How it showed.** After an application's key was replaced and both machines reloaded, the old key's holder kept the mailbox. `hitless capture -w` wrote subscribers' messages with mode 0644. An INIT to ff02::1 drew an answer from each machine.

**Cause.** A credential was checked only in the handshake. The capture took the caller's umask. A raw IPv6 socket gets multicast whatever it is bound to.

**Fix.** Each connection keeps what it was admitted on (`Credentials::Proof`), and is closed when a reload takes that away. The capture is 0600. The socket turns `IPV6_MULTICAST_ALL` off.

**Test.** `ConnectionsTest.ReplacedKeyLosesItsConnectionAndNoOtherDoes`, `test_capture_has_both_directions_of_the_chosen_association_and_no_other`, `NarrowPath.PacketToAMulticastGroupIsNotTakenForOurs`.

**Cost.** An application whose key is replaced, or which is removed from the file, is cut off at the reload. Its messages wait.

**Still open.** Where one interface carries both the service and the management address, a peer can read the status and the metrics: `AdminTest.KnownBugPeerOnASharedInterfaceCannotReadTheStatus`.
To refuse the peers' addresses would also lock out a monitor that runs on one, so it needs a setting. So are [two ways in which a secret travels too far](bug-secrets-travel-too-far.md).

Attacked: the reproducer of the key was run again. It held.
