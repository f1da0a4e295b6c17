# A held request was set aside though it could be given again

Found by `test_each_held_request_is_answered_once`, which failed once in 224 runs (K22, K85).

**Cause.** A commit collects the writes, and then the reads. A message of which the program has had only a part may have led to those writes, so it must not be repeated. The sidecar told such a message by looking at the socket afterwards, and so took one for it that had just been read whole.

**An attempt that failed.** d46c04c8 moved that look nearer to the collection. That narrowed the race from 4 in 168 to 1 in 224.

**Fix.** The library notes the serial of each record that it hands over in part or by a peek, and the sidecar reads that between the writes and the reads. A whole read is never taken for a part.

**Cost.** None.

**Test.** `test_requests_that_are_read_whole_amid_commits_are_all_given_again` holds 20,000 requests on 100 links. Without the fix it sets some aside at once.
