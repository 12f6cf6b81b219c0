# closed-listener-resets-next-visitor

State: fixed. Rank 3. Harm: availability.

When a Go program closed its listener, the first visitor who was waiting was reset, where the others went on to another holder.

**Found by.** A reading of the code, by a model.

**How it showed.** Only in a test of the control socket.

**Cause.** The control socket takes one visitor from the queue before the program asks, and aborted that one.

**Fix.** It refuses that visitor like the rest.

**Tried and failed.** Nothing.

**Elsewhere.** A visitor who is being handed to the program at the very moment of the close is still reset.

**Cost.** None.

**Test.** `control.TestTheNextVisitorOfAClosedListenerIsRefusedAndNotReset`, which fails without the fix.
