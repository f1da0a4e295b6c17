# The answer to an order overtook the backlog that `hitless exec` waits out by it

Found by `test_a_successor_takes_up_its_association_while_a_long_backlog_comes`, which failed once [other deliveries overtook a flood](overtaking-in-one-pass.md).

**Cause.** A successor places an order that changes nothing, and takes the answer to say that it has had all that was waiting. Only then does it know which inherited associations have ended. The new order let that answer pass a long burst, and so the `Down` and the failed sends behind that.

**Fix.** An answer keeps its place behind whatever is left behind.

**Cost.** The answer to a `Listen`, or to a `Connect` that fails, waits behind a flood. In 3.0.0 it could pass the messages of a flooding peer.

**Test.** The one above, when it runs after another test has left an association on the pair.
