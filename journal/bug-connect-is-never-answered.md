# An order that was open at `Lost` had no answer

**Found by** the outside test of the record (record-4).

**How it showed.** A program that waited for the answer to its `Connect` never dialled that peer again.

**Cause.** `Session::ReportLoss` accounted for sends and associations, and kept no list of orders.

**Fix.** The session keeps the contexts that have had no `Answered` or `Up`, and gives `Answered{kCancelled}` for each behind the `Lost`. A successor cannot know its predecessor's open orders, so the guide says that `Lost` ends those too.

**Cost.** One entry for each open order.

**Test.** `Lineages.OrderThatHasNoAnswerAtLostIsCancelled`.
