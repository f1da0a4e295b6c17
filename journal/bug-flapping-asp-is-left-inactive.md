# An ASP that did not wait for its acknowledgements was left inactive

Found by the outside test of the connectors (connectors-11). Status: mended.

**How it showed.** It sent ASP Active, Inactive and Active at once. After a later move it got no DATA.

**Cause.** The second Active erased the first as a repeat, so the last acknowledgement found no request.

**Fix.** A request is no repeat if its opposite is open in between. An acknowledgement is not taken for that of a request behind an open opposite.

**Tests.** `Succession.RequestsThatAreSentWithoutWaitingLeaveTheLastInForce`.

**Cost.** None.
