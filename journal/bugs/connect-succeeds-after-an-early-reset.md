# connect-succeeds-after-an-early-reset

State: fixed. Rank 1. Harm: lost data.

`wick connect` could exit 0 although a site that had ended its answer broke off before it had acknowledged any of the input.

**Found by.** CI, where `daemon.TestAReceiptSaysWhetherASilentSiteTookTheUpload` failed under the race detector. The test was right.

**How it showed.** The site half-closed, read one byte of six and reset the connection, and the receipt was good. That took a reset which was ahead of the first ack, and came in 1 of 6 runs of the package on busy cores.
An independent test, by a model, then lost 20 uploads with status 0 on the real programs, and none with the fix.

**Cause.** A receipt was good if the site had taken as much as had been written. A stream that finishes frees what is not acknowledged, and with that forgot that it had been written. So nothing written and nothing taken looked like all of it.

**Fix.** A stream remembers that it has given up bytes, and then has no receipt.

**Elsewhere.** Two more places lost bytes before they counted as written. A finished stream refused a write and kept no trace of it, and now does.
The router also stops reading from `wick connect` once the site has left, while a write can still reach the socket. So the receipt now says how many bytes the router has read, and the command compares that with what it has written.

**Tried and failed.** The first test for `session` passed without the fix, since its stream began with a request that had been acknowledged.
Reading the socket to its end before the receipt was considered and not built: a member who types into a dead connection would find out one line later.

**Cost.** One more field in a reply on the control socket.

**Test.** `session.TestAResetBeforeAnyAckIsNoReceipt` and `control.TestAReceiptDoesNotCoverWhatTheRouterNeverRead` fix the order of events, and both fail without the fix.
