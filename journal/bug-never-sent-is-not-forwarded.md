# Messages that were never sent were listed as in doubt, and twice

Found by the outside test of the proxy: proxy-13, K18.

**How it showed.** After a large backlog, up to 30% did not reach the new backend. Those that did were listed as `no_receipt` all the same, so that to feed the list repeated them.

**Cause.** Each failed send frees room, so the bridge sent more to a leg whose end it had yet to read. Those came back after the 100 ms that it waited.

**Fix.** The bridge waits for the answer to an order that changes nothing, which comes behind them. The export is told which copies were never sent.

**Test.** `Bridges.SendThatComesBackLong*`, `TheOneList.HasWhatALostReader*`.

**Cost.** One order for each leg that ends. A `no_receipt` message may still have been read, so to feed it may repeat it.
