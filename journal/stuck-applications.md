# An application that hangs

The primary keeps the age of each mailbox's oldest unconsumed message. `hitless hand-over` gives the mailbox to a waiting twin, and so does the deadline `stuck_after_ms`.
An instance that was replaced so does not bid again until its application receives.

## The problem

The library's own thread sends the signs of life, so a hung application kept its mailbox while a healthy twin waited. The only alert needed 50,000 waiting messages, and one association's window closed at 8,404.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| Where is the age kept? | On the primary, which notes the last delivery's number every 50 ms. | A time in each delivery costs 8 bytes of 48 and a replicated clock. The price of ours is that the age starts again at a takeover. |
| Do notices count? | No. | An application that commits each association by itself may leave an `Up` until the first message. |
| What does the deadline measure? | For how long an instance has had a message and has consumed nothing at all. | The age. One association that is rightly held back, or a long backlog, would then depose a working owner. |
| Does the gateway's own pause count? | For 100 ms at most. | The commit may be waiting unread. |
| Is there a default? | No. | A database may rightly stall for seconds, and the twin would then repeat its batch. |

The first design let the deposed library bid again at once, as after any deposition. The hung process would then be the twin, and get the mailbox back at the next failure or deadline. So it is silent until `Receive` is called.
The same silence takes a hung worker's seat away, with no rule of its own.

With a deadline of 500 ms, the twin has the message after 500 to 600 ms (`Stuck.*`). A message that hangs every instance is not cured by this.
