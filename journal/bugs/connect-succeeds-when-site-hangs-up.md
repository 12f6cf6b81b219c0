# connect-succeeds-when-site-hangs-up

State: fixed. Rank 1. Harm: lost data.

`wick connect` exited 0 although the site's program had hung up without reading the upload.

**Found by.** An independent test of the fix for [connect-succeeds-after-a-break](connect-succeeds-after-a-break.md), by a model.

**How it showed.** With no fault, a program that closed at once, or that half-closed and gave up after 20 kB, lost an upload of 3 MB in 10 runs of 10. The command said nothing.

**Cause.** The receipt rested on the holder's acks, and those spoke for the router. They counted bytes that it had only buffered or had thrown away, and the relay closed a visit in good order after a write to the program had failed.

**Fix.** A reader now asks for the receipt, with a byte behind its acks. The holder then acknowledges neither the end nor the last byte until the visit is closed with nothing lost. The relay reports a failed write.
It also holds back the end until the system says that the program has read all before it. Plain TCP cannot tell a sender that much: once both ends have been sent, a program that closes on unread bytes causes no reset.

**Tried and failed.** Counting discarded bytes as unread missed an end that was acknowledged before the program closed. Withholding that ack from every reader made `session.TestAHolderLearnsOfALostReset` hang. Only a reader that asks is now kept waiting.

**Elsewhere.** Unix sockets, Go programs that listen through package `mesh`, and `--tell-reader header` get the same account. The receipt cannot see into a program, so it counts what a program has read into a buffer of its own, as package `mesh` does with up to 4 KiB.
For a program on another machine, it ends at that machine's system, like TCP. Off Linux it ends at the router's write, and with a holder of 0.3.1 at the router.

**Cost.** Such a visit's end reaches the program only once it has read the rest, which the router checks after an eighth of the time that it has waited, and at least once a second. A site can tell that a visitor wants a receipt. Routers of 0.3.1 ignore the new byte.

**Test.** `daemon.TestAReceiptSaysWhetherAProgramReadAllOfTheUpload` plays 60 cases on real sockets, and `session.TestAnUploadIsDeliveredOnlyOnceItsProgramHasTakenIt` adds cuts. Both fail without the fix. The finder's script had 10 wrong statuses of 10 before, and none after, with or without its trigger.
