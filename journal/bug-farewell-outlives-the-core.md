# A core's farewell outlived it, so the node shunned its successor

Found by the outside test of radio networks (radio-6). Status: mended.

**How it showed.** A core set its capacity to 0, or sent an AMF Status Indication, and was replaced. The successor's Setup Response was swallowed. With `keep`, an overload stayed too.

**Cause.** Only an overload was undone, and only by the Reset.

**Fix.** The transcript keeps all three. The replay sends an Overload Stop, and a Configuration Update with the elements of the successor's Setup Response that differ. The program does not see its answer.

**Tests.** `CoresStanding.ACapacityOfZero*`, `*GuamisThatWereUnavailable*`, `ResetTest.APredecessorsOverloadIsEndedOnce`.

**Cost.** None.
