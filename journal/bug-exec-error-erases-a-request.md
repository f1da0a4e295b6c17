# An M3UA Error about another message kept an ASP Active out of the replay

Review: new, found by a tester. Status: mended.

**How it showed.** By reading, and then in a test of the transcript. An Error came between an ASP Active and its acknowledgement, as one about an early DATA does. The successor was not told that the ASP is active.

**Cause.** An Error names no request, so it was taken to reject the oldest that was open. The acknowledgement then found none.

**Fix.** The last four requests that an Error was blamed on are kept aside. They are not replayed, but an acknowledgement still finds them. An answer goes first to a request that has one of its routing contexts.

**Tests.** `Succession.ErrorAboutAnotherMessage*`, `*OutlastsAnError*` and `*AnswersOutOfTurn*`.

**Cost.** Those requests are in the checkpoint, unless it has no room for them. If a program dies between such an Error and its acknowledgement, the peer must still ask again.
