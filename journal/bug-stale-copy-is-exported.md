# `spool export` gave committed messages

Found by the outside test of the operator's tools (operator-3). Status: mended.

**How it showed.** The application had released its spool, and the standby returned with an old copy. If anything was set aside or retained, that copy stayed listed, and its export had 100 committed messages.

**Cause.** A copy that the seal covers went only when the *whole* seal was released. A spool that only an operator can read holds that up for as long as it likes.

**Fix.** Each application's share is judged by itself (`Disposal::WasReadWhole`). A covered copy goes once all that the seal names for that application has been read, with no notice of damage.

**Cost.** None.

**Tests.** `SealsEvidence.StaleCopyGoesOnceItsApplicationHasReadTheLatestWhateverOthersDo`.
