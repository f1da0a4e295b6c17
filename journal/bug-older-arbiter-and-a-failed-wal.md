# An older arbiter leaves a pair unprotected for good

Found by the simulator's class `put-back`, in 5 of 6,000 seeds. Status: open.

**How it shows.** A standby whose disk was full takes over, and is paused. The arbiter goes back to before that takeover, and the former primary starts again. The pair then never regains its redundancy.
