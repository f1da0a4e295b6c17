# `feed` delivered imported copies behind later messages of their stream

Found by the outside test of the connectors in 3.1.0: connect-10.

**How it showed.** After `export | import` and `feed --all`, the last 1,600 of 2,000 messages came first.

**Cause.** `feed` went by the list's order, in which the imported copies are the newest.

**Fix.** The messages of one association are fed in the order of their TSNs, which their names have. They only exchange places with each other. To sort all items by their times was not chosen, since two machines' clocks differ.

**Test.** `OrderOfArrival.*`, and `feed_reverses_an_export.py`.

**Cost.** None known. Copies of an earlier association of the same peer still come where the import has put them.
