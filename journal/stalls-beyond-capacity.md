# Do the stalls of `overload` and `choked-link` break a promise?

Both scenarios of the outside rig fail because messages wait for over 3 s. The verdict at 1d9ead34 laid that on P6 and P72. A model that wrote neither the gateway nor the rig has judged it again.

**They break none.** P6 bounds the stall that a switchover, a crash or a pause causes. For a load beyond the capacity the promise is another, P116: messages wait, and no association ends.

- In `choked-link` no machine fails. For 7 s the two sides offer 38 Mbit/s to a link of 20. So 126 Mbit are left over, and whoever is served at half the offered rate is 3.3 s behind at the end.
  The only way to be quicker is to drop the standby, as 1.0.0 did, and P72 forbids just that. P72 says that load costs latency, so it was wrong to lay a stall on it.
- In `overload` both gateways share one core with the arbiter and up to two busy loops, for 10 s. At the rated load they need about three. The backlog is there before the power cut.

What was not checked is that waiting is shared out. A stall that is excused could hide an association that gets nothing at all, and `overloaded-link` excuses every stall.

**What changed.** No scenario's limit, load or timing did, and the two still fail by their stalls. The new step `beyond_capacity` excuses nothing. It adds the finding `association_starved`, for 3 s without a delivery (P133),
and tells `verdicts.py` not to lay that fault's stall on P6.

**What that showed.** In `choked-link` messages waited 6.9 s, and the longest gap was 0.6 s. In `overload` they waited up to 6.4 s. There one gap was 3.1 s and one carrier peer aborted one association, which does break P133 and P116.
That run had five cores where it wants ten, so its peers were short of them too. It is among the known issues.
