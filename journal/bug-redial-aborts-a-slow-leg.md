# A peer that closed and dialled again had its slow backend's leg aborted

Found by the outside test of the connectors in 3.1.0: connect-3.

**How it showed.** A client sent 3,000 messages to a backend that read 100 a second, closed, and dialled again from the same port. After 8 s the pair aborted the old leg. About 400 messages were set aside. If the backend then closed its socket, as many more were neither read nor listed.

**Cause.** The new association needs the old one's source port, so a timer hurried the old one along, whether or not the backend was reading. And a leg that we had aborted counted as one that the backend reads to its end.

**Fix.** The timer is deleted. The new association waits, as a peer does for any slow backend, and its search for a backend begins only once the port is free. `drain --force` ends a closing leg if its peer waits behind it, so a hung backend can still be left. When we abort a leg whose window shows unread messages, its copies are listed.

**A first attempt** only deleted the timer. The new association was then shut down at once, because its 16 s to find a backend had passed while it waited. The second had a forced drain end every closing leg, and so cut a healthy backend's reading short for nobody's sake: succession-3, from the outside test of this fix.

**Test.** `Copying.UnreadMessagesAreListedWhenWeAbortTheirLeg`, `Copying.ForcedDrainCutsACloseShortOnly*`. Only the slow test `redial_aborts_a_slow_leg.py` shows the wait for the port.

**Cost.** A peer's abort more often leaves `no_receipt` copies, which raise no alert.
