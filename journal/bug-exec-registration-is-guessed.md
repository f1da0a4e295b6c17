# An ASP's successor got the answer to another registration

Found by reading, when the transcript began to record what a request asks for. Status: mended.

**How it showed.** A successor that registered its routing keys in another order, or other keys, was given the routing contexts in the old order. Its DATA would then bear another key's context.

**Cause.** Version 3.0.0 has recorded the gateway's answer to a registration, and nothing of the request. Such steps were matched by their order. So were the answers that were still on their way when a predecessor ended, whatever the version.

**Fix.** A registration is replayed only if it asks what the recorded one did, and open ones only in their old order. Otherwise the replay fails: the association is aborted, its messages are set aside, and the ASP registers anew.

**Rejected.** To trust a lone registration: the upgrade may come with a new key. To ask the gateway again: it may say "already registered", which a new program takes for an error, and its answer waits behind the data that waits for the replay.

**Cost.** An ASP that registers dynamically loses its association once, at its first restart after the upgrade from 3.0.0, unless that was opened since.

**Tests.** `Succession.RegistrationThatVersion3HasRecordedIsNotGuessedAt` and `*OpenRegistrationsGetTheirAnswersOnlyIf*`.
