# takeover-drops-accepted-upload

State: fixed. Rank 1. Harm: lost data.

At a site with two holders, an upload that the program had answered early could lose its rest with no break, if the next request on that connection moved to the other holder. No release had this bug.

**Found by.** An independent test of the fixes to connections, by a model.

**How it showed.** A client got 202 for 200 kB and sent a `GET`, and the holder was paused for 12 s. The client saw 200 and an orderly end, and the program had 5 to 11 kB.

**Cause.** A request counted as finished once it was written and answered. The move then dropped what was still to be sent to the first holder.

**Fix.** A request behind an upload moves only once its own holder has begun to answer it, which shows that the program has read past the upload. It may also move if the upload has at most 16 KiB, and the holder has acknowledged handing it all over.

**Tried and failed.** The ack alone is too weak for a large upload: part of it can wait in the router's socket, and is lost if that router is killed.

**Elsewhere.** Requests without a body lose nothing by a move. A pipelined request behind an upload never moves.

**Cost.** After a larger upload, the next request waits for its own holder if that is lost before the answer begins, as in 0.3.1.

**Test.** `e2e.TestARequestDoesNotLeaveAnUploadBehindThatWasAnsweredEarly` fails without the fix. The finder's script passed with and without its trigger.

**Since then.** [A retry above the session](../takeover-by-retry.md) has replaced the code of this fix. The tests named here play the same case against that.
