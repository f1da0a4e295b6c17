# A cut-off primary takes messages only for applications that it hears

A lone primary that has long heard neither its mate nor the arbiter may have lost its lineage. It goes on serving each application that it still hears, and ignores the peers of any other.
So it SACKs nothing for an application that has moved on, and stops no call that is being served.

## The problem

Such a primary SACKed messages after the application had been told `Lost`. They waited in its mailbox until it was heard again, and were lost without a further notice if its disk was lost first.
