# A peer with a few addresses could keep the other peers' messages out

Found by reading the threat model's limit of "many addresses" against the code, and shown in a unit test. Status: mended.

**How it showed.** Four addresses spent `receive_memory` and its reserve on chunks behind holes. Another peer's message of 24 KB then had one chunk refused 30 times, after which usrsctp aborts.

**Cause.** An association needs a loan for more than its guaranteed 4 KiB once the node's memory is spent. The node then made one loan at a time, and a borrower that sent a byte each second kept it for five minutes.

**Fix.** A peer that has no loan gets one whenever the reserve covers it and reading would free little. A peer that has one gets more only while half of the loans are free. It now takes about 400 addresses with the default memory, and those cannot be told from 400 slow peers.

**Rejected.** Ending the associations that hold the most. Honest peers behind a lossy path look the same.

**A wrong guess.** The first test passed without the fix. It had lowered the limit on a running engine, which then counted the reserve from what was held.

**Tests.** `Peers.HoarderWithSeveralAddressesDoesNotKeepAnothersMessagesOut`.

**Cost.** With the default memory, one peer finishes at most 409 messages at once from loans. A `receive_memory` under 20 MiB has room for one loan, and behaves as before.
