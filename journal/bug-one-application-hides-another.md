# One application hid another, and a "protected" pair stood still

**Found by** the outside tests of the guards and of the core.

| how it showed | cause |
| --- | --- |
| Of the applications `mme` and `ocs`, the second lost its way to the primary. After 20 s its message was unanswered, and the pair said "protected". With the name `pcrf` the role moved. | The nodes compared Bloom filters of 64 bits, and other names covered that one's two bits. That strikes about one set of eight names in four. |
| A second application attached for 0.3 s in each second. A primary that had lost the first never gave way. | One timer held the 1.5 s that a new application has to connect, for all of them. Each arrival renewed it. |

**Fix.** A heartbeat has a bit for each name of the *roster*: the configured applications, and those that have a mailbox. A digest shows whether the two nodes have the same roster.
Each application has its own timers. One that never stays for 1.5 s uses that time up over its visits, so it too is missed in the end.

| other option | why not |
| --- | --- |
| The names, or a hash of 64 bits for each | With 64 applications a heartbeat would no longer fit in one packet. |
| A larger filter | It would only be wrong more rarely. |
| The configured names alone | An application whose listener has been removed keeps its associations. |

**Cost.** 13 more bytes in a heartbeat, and one for each further eight applications. The filter is still sent, and serves while the rosters differ, as beside 2.0.0. With over 1,024 applications the check stays untested.

**Tests.** `TwoApplications.*`, `Roster.*`, `Audience.ApplicationThatComesAndGoes*`. In the outside scripts the longest wait is now 0.36 s.
