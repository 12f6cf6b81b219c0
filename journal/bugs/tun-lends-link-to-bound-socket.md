# tun-lends-link-to-bound-socket

State: fixed. Rank 2. Harm: exposure.

Another user of the machine could still read an unlisted site through `wick tun`, with a socket that was bound to the interface.

**Found by.** An independent test of [the guard against other users](link-leaves-by-the-readers-machine.md), by a model.

**How it showed.** `curl --interface wick0` got the page in 2 runs of 2. The guard also refused other users at a site that had since become public.

**Cause.** The kernel was asked without the interface, so it found no socket, and a socket that was not found counted as the member's.

**Fix.** The question names the interface, and a TCP socket that is not found counts as another user's. Such a user's visit goes on under the bare name, which opens only a public site.

**Tried and failed.** A datagram whose socket has closed still goes out with the link, and 4 of 10 from another user did. Refusing those would lose the member's own as often. That is in the other entry, which is open.

**Cost.** Another user's visit to an unlisted site fails only after a minute.

**Test.** `tun.TestALookUpLendsAnotherUserNoSecret`, which fails with the fix taken out. The script passed once, and once with its control.
