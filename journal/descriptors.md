# Running out of file descriptors

A router whose clients held all its descriptors said nothing, and `wick status` hung, since the control socket could not accept.

The usual remedy is a spare descriptor that is closed just before an accept. We did not build it: any other listener can take
the freed place, and the router also needs descriptors to save claims. A fixed cap on connections would have to guess how many
each kind takes, and would miss a limit that changes while the router runs.

Instead each new connection takes one descriptor and looks at its number. The system hands out the lowest free one, so a number within
32 of the limit means that at most 32 are left, and the connection is reset. This costs three system calls for a connection.

Visitors who were admitted together and open files later can still overshoot the reserve. They are then logged with the next refusal.
