# Sends that were fed to a pool's backend shared one name

**Found by** the outside test of the operator's tools (tools-1).

**How it showed.** After both machines had lost power, the operator imported a pool's spool and fed it back. The backend died
before it had the messages. Of 20 requests, 19 were in no list, and the export said that it was whole.

**Cause.** A fed send has the context `kFedBackContext`. The proxy read that as a `Label`, so all had one TSN and one name.
`AsideQueue::Add` took a known name for a known message.

**Fix.** There are three, and each would have been enough here.

- The proxy lists such a send under the name of the send.
- `Add` compares the payloads. Another message under a known name is kept under a longer one. Copies and parked items are exempt,
  since the sidecar may have rewritten an identifier in one of the two.
- A pool's spool is exported by caller, so its requests are fed as messages ([more](bug-feed-reaches-another-peer.md)).

**Cost.** `Add` decodes the known item when a name comes again.

**Tests.** `EachSendThatTheOperatorHasFedToABackendIsListedByItself`, `AnotherMessageUnderAKnownNameIsKeptTooAndOnlyOnce`.
