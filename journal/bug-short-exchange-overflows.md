# An exchange of 5.6 KB counted as over 8 KiB

Found by the outside test of radio networks (radio-10). Status: mended.

**How it showed.** After two updates of 2.8 KB, or a repeated Setup of 4.5 KB, the next death ended the association.

**Cause.** An open request was counted beside the step that it would replace.

**Fix.** If there is no room, that step goes first. The exchange overflows only if the request is then rejected.

**Tests.** `Succession.RequestIsNotCountedBesideTheOneThatItReplaces`.

**Cost.** None.
