# We named private addresses to peers that could not use them

**Found by** the outside test of what ordinary peers see. Our own tests had missed it, because their inner addresses were 192.0.2.x, which are not private.

usrsctp takes an RFC 1918 address to be out of scope if it has dialled a global or an IPv6 one. Such an address counts as reachable and as confirmed, yet what is sent to it is dropped.

| how it showed | cause | fix |
| --- | --- | --- |
| Behind a one-to-one NAT, without `public` and with no fault, a peer sent nothing after its first half second. The pair said "protected". | Every invitation to the standby's address carried a Set-Primary for our private address, and the peer obeyed. | A peer is steered to a private address only once it has answered a heartbeat from a second one, or has written to both machines. An invitation goes without Set-Primary until then. |
| With private IPv4 beside IPv6 or global IPv4, a crash stalled peers for 7.1 s in place of 1 s. | The handshake named every address, and the peer spent RTO.Initial on each private one. | Private addresses are named only if the handshake uses one, the peer lists one beside its source, or a machine has no other. |
| With `public`, usrsctp got no round-trip samples. | They were matched with, and made for, the inner address. | They go by the address that the peer sees. |

| other option | why not |
| --- | --- |
| Take a private address of the peer's as proof | A peer on a private network can dial us through a NAT too. It serves only where nobody holds the address that the peer writes to, so that nothing can be lost. |
| Leave a dial's private addresses out from the start | A peer with a global address may be reachable only through our private network. So each attempt names what fits its own source. |
| Name only the dialled address to a global peer that reaches a private one | We cannot tell a NAT from a router at the handshake, and a routed peer would lose its second path. |

**Our first fix** took any private address of the peer's as a reason to name ours. A second outside test showed 7 s again, for a peer that dials our global address from a private one, and for a dial to both networks.
usrsctp takes its scope only from the address that it dials, or from the INIT's. So the source no longer counts, and such a dial begins on the private network.

**Cost.** A peer that lists no private address, and dials a global one, no longer gets paths on our private network. A dial to both networks prefers the private one.

**The verdict missed a private peer behind such a NAT.** It took any private address of the peer's as proof of scope. Now only a peer on our subnet counts, or a pair whose `public` is set. So a routed private peer that takes only one address is exposed until `public` repeats the service addresses.

**What is left.** Behind a NAT without `public` the handshake still names the private addresses, so a crash can stall usrsctp for 7 s. So it can if a dial to both networks has had to fall back on the global one. Associations that 2.0.0 has opened keep their addresses.

**Tests.** `Scopes.*`, `RoundTripSamples.GoByTheAddressesThatThePeerSees`.

## Linux peers, and one more attempt

Each run had 60 associations, adoption and one crash. None lost a message.

| site | peer | longest wait |
| --- | --- | --- |
| private IPv4 and IPv6, dialled over IPv6 | Linux | 1.02 s |
| a global and a private network, peer on the first | Linux | 1.05 s |
| global, private and IPv6, peer on all three | Linux | 1.02 s |
| one-to-one NAT without `public` | Linux | 1.08 s |
| the same | usrsctp | 8.7 s |
| the same, and the INIT ACK names no address | usrsctp | 5.9 s |

So to name nothing does not meet the 3 s either. We did not trace the rest of that wait. It would also take the second path from routed peers, so it is not in.

`hitless-sim --stall nat` shows the stall. Its control is the first history above, and fails if the gateway steers to a private address without proof.
