# An application with an unknown certificate name or local user was hung up on without a word

Found by the outside test of the guards. Status: mended.

**How it showed.** The library took the closed connection for a gateway that was down, and gave no `Refused`.

**Cause.** The host refuses those before the mailbox's server, which sends the `Refusal` frame, sees them. So it does an application with too many connections.

**Fix.** `TellRefusal` sends that frame in all three cases. The library needed no change.

**Tests.** `test_certificate_must_be_the_authoritys_and_name_an_application` and `test_local_user_who_is_not_listed_is_told_so`.

**Cost.** Such an application dials again after the library's longer pause for a refusal.
