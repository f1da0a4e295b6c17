# Any peer's close counted as the progress of a move

Found by the outside test of these fixes: pools-5.

**How it showed.** With one unanswered replay and a monitor that connected every 2 s, no ASP's DATA passed in 41 s.

**Cause.** Each leg that ended was entered among the moving, and its removal renewed every deadline.

**Fix.** Only a peer with a session is waited for. Only its new leg or its finished replay is progress, and a replay's own deadline is its own.

**Test.** `Bridges.PeersThatComeAndGo*`, `Bridges.StrangerThat*`.

**Cost.** None.
