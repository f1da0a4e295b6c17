# A worker saw half of another's commit

**Found by** the outside test of the libraries (libraries-2).

**How it showed.** One worker replaced 2,000 routes in a commit of 0.9 MB. The other answered "no route" 72 to 164 times in 100 commits.

**Cause.** The feed cuts its pieces at 64 KiB, and the library moved each to the front of the next batch.

**Fix.** The feed marks each piece that ends before the table's present version, and always sends the one that reaches it. The library holds pieces until then, and gives them as one event. Held pieces take no credit, or a commit larger than the buffer would never end.

**What failed, or was rejected.** To mark the ends of commits would not do: a later commit replaces some rows of an earlier one, so only the present version is whole.

**Cost.** The library may hold more than its `receive_buffer` for a moment. The gateway already offered no message until the feed was current. Both ends must be new.

**Test.** `Tables.CommitOfManyPiecesIsSeenWholeOrNotAtAll`. The outside script: 0 of 5,064 calls.
