# An unrelated Error Indication made a Configuration Update vanish

Found by the outside test of radio networks (radio-8). Status: mended.

**How it showed.** The core reported an error about some UE while a node's update was open, and died. The update was not replayed, answered or listed.

**Cause.** Any Error Indication rejected the oldest open request.

**Fix.** One that names a UE rejects nothing, and any other only a Setup, unless its Criticality Diagnostics name the update. A later Setup ends an open update. An update has a Failure of its own (TS 38.413, 10.3.4).

**Tests.** `Succession.NgapUpdateOutlastsAnErrorIndicationAboutSomethingElse`.

**Cost.** An update that was really answered by an Error Indication that names nothing is given to the successor once more.
