# `mailbox feed` delivered on another link

Found by the outside test of the operator's work. Status: mended.

**How it showed.** A message that had come to port 2905, whose link was down, was delivered and answered on the same switch's association with port 3868, or on a parallel link.

**Cause.** `AsideQueue::AssociationFor` took the peer's only association that shared either port for the successor.

**Fix.** It needs the address and both ports, or the operator names the successor with `--association`. That must be the same peer's, share a port, and get the messages of one link only.

**Rejected.** To take the only association with the same local port that was opened after the original had ended. When two parallel links fail together, the one that is back first passes that test.

**Tests.** `MailboxCommands.*` in `tests/mailbox`. Three tests of `tests/exec_pair`, whose peer has another port, now name its association.

**Cost.** A peer that dials from a new port each time needs the option.
