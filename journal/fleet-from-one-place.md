# Changing a fleet from one place

**Decision.** `fleet reload` and `fleet switchover` sign their commands with a key that is derived from each pair's. They share the loop of `fleet roll`.
A slow peer's queue age is sampled, and not stamped on its messages.

| question | options | why |
| --- | --- | --- |
| Who may command 300 pairs? | The operator's `ssh`, as for a roll; every pair's own key; one key for the fleet; **each pair's derived key** | A pair's own key admits a follower. One for the fleet needs a new setting on 600 machines. The derived key was already what commands were signed with. |
| Does a reload carry the file? | Yes, through etcd, as Patroni does; **no** | Files name keys and certificates, which must be distributed anyway. Both machines rehearse first, so a pair whose files differ is not touched. |
| What is a site? | A new setting; **a list of management networks** | The record already has those addresses. With spares they are the side's, so this needs a network for each site. |
| Who asked? | A header; **a field of the body** | Only the body is signed. It is the sender's own word, so it tells colleagues apart and no more. |
| How old is a queue? | A time in each send; notes at each scrape; **notes twice a second** | The first costs every message, and a takeover would lose it. The second shows nothing at an operator's first look. |

Instances (`init --instance`) have no spares or BGP, since each of those has one port and one configuration for the machine.
