# A node that falls behind sends fewer packets

**Decision.** When input waits, small sends wait up to 150 ms for a SACK to leave with. Requests yield before the peers time out.
