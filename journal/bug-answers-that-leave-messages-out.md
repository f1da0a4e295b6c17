# `export` and `status` left messages out without a word

Found by the outside test of the operator's work. Status: mended.

**How it showed.** `mailbox export --waiting` gave 65,532 of 70,000 messages and exited with 0. `status` exited with 0 while 100 messages waited in a spool for an absent application. `import` took empty input, and names of megabytes that no later request could carry.

**Cause.** The listing shared its bound with `skip`, which a commit limits. `status` looked only at mailboxes. Only an instance's request was checked for size.

**Fix.** The listing goes to the last message that waited when it began. `Pair::AbsentReaderOfSpool` serves `status` and `fleet status`. `AsideItem::IsSound` is the one bound.
`import` checks names and room before it changes anything, and takes any spool's export. Each exported line has its number and the total, so an export that ends between two lines shows it.

**Rejected.** A closing line, which would break every script that reads one message from each line.

**Tests.** `EveryWaitingMessageIsListedHoweverManyThereAre`, the tests of imports in `tests/aside`, and `tests/operations/test_kept_messages.py`.

**Cost.** The first lines of an export, as `head` gives them, count as cut off.

**What the first fix broke.** `status` exited with 4 as soon as a spool waited, so 2.0.0's `until hitless status` after a restart never ended. A spool now counts once the pair has been protected for 10 s, which that loop never sees. The price is that `status` is silent on a spool for those 10 s; it lists it all the same.

**What the outside test of the fix found.** The export of a spool of retained reads had no line numbers, so `import` took 800 of its 1,000 lines. It has them now: `OfRetainedReadsIsImportedOnlyIfItIsWhole`.
