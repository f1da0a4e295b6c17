# Steering kept a peer's timeout doubled, up to 16 s

**Found by** the outside test of the core.

**How it showed.** With adoption, the machine that took the role in a switchover lost the peers within 30 ms, and gave way. usrsctp peers waited 1 s. When that recurred every 10 s, they waited 2, 4, 8 and 16 s.

**Our first guess** was that the successor steered the peer at once, so that usrsctp ignored the gap reports. We delayed Set-Primary by 0.5 s, as after a takeover. Two runs still had 4.2 and 8.7 s.

**Cause.** The capture showed that the peer had just been steered to that address, with a congestion window of a few packets, and had lost them all. So only its timer could help, and that doubles the address's RTO.
Only the round trip of new DATA or a heartbeat undoes the doubling. But we had steered the peer away before its timeout, so the next fault met the doubled RTO.

**Fix.** After its mate has given way, a primary leaves a peer at the adopted address for 3 s, if the peer has answered it there. Otherwise it steers it after 0.5 s.

| other option | why not |
| --- | --- |
| Steer later after a switchover | It only moves the moment at which a fault must strike. |
| Never steer away from an adopted address | Each trial of the mate's broken port would cost the peer a timeout. |

**Cost.** A peer that has lost a whole flight sends its next messages after 1 s, and not at once.

**What is left.** After a takeover the peer is still steered after 0.5 s. To double its wait, one machine would have to crash again and again just as it takes the role.

**Test.** `SuccessorOfAPrimaryThatGaveWay.*`. In two runs of the outside script, with seven such faults each, the longest waits were 1.1 and 1.3 s.
