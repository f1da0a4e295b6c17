# A send that waited for room outlived Deposed

Review: new. Found by the outside test of the libraries. Status: mended.

**How it showed.** Threads waited in `send` on a full buffer while another received, and a worker joined. The sends succeeded in the next generation, where their causes came again: 64 requests got up to 126 answers.

**Cause.** Each new attempt of a waiting request asked only whether the instance was an owner now. Python also makes a long wait of many short calls.

**Fix.** The library numbers its ownerships, and a request gives `kNotOwner` once the number differs from that at its start. Three new calls take the number from the caller, so that the check and the request are one step.
Python passes that of the last `Resumed` which the program could have taken.

A check in Python between two attempts would have left a gap before the next call. A note in each thread of its last refusal would have refused a new send of a thread that had given up.

**Tests.** `Workers.RequestThatBeganInAnEarlierGenerationIsRefused`, and `test_a_request_that_waits_for_room_ends_with_its_generation`, in which a signal's handler changes the workers amid the wait.

**Cost.** Four more functions in the C interface, and a comparison for each request.
