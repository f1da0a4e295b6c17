# Closing, dropping or forking a client went wrong
Review: B40. Found by an outside review. Status: mended.

**How it showed.** Python's `close()` beside a `receive()` aborted the process. A client that was dropped owned the mailbox for ever. With a forked child, the library's thread spun once the gateway had closed.

**Cause.** `close()` freed the client under the waiting call, and nothing else freed it. A socket that the child still held stayed in the epoll set.

**Fix.** The native client belongs to an object that each call holds, and is closed with the last reference. A stream leaves the epoll set and shuts down before it closes.

**Test.** `tests/client/test_lifetime.py`.

**Cost.** Beside a waiting call, the mailbox is given up within 100 ms of `close()`, and not at once.

Attacked: 384 clients were closed by `with` beside a thread that was receiving. None aborted, and no message was lost.
