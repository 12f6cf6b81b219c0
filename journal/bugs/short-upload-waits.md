# short-upload-waits

State: fixed. Rank 2. Harm: availability.

On a full line, an upload of 300 kB took 36 to over 90 s, while a download of the same size took 3 s.

**Found by.** An independent test that checked a record of requests against every promise, by a model.

**Cause.** Links send short transfers first, by the size that each announces. An upload's size is not passed on beyond its entry, so that a reader cannot mark a flow on the owner's leg. After 80 KiB it was treated as a flow that had lied, and put behind every download of up to 640 KiB.

**Fix.** A flow that has announced nothing now drops one class at a time, which says no more than its length does. On the reader's own leg, an HTTP upload announces its `Content-Length` in place of a guess.

**Tried and failed.** With only the first half, the script failed one run of four, with two uploads at 43 s, and another run had one at 23 s. A trace showed the guess of over 640 KiB on the reader's leg; that this leg crossed the full line in the slow runs is inferred, and was not caught in the trace.

**Elsewhere.** git, scp and rsync get the first half only, so their size is still guessed on the reader's own leg. The audit's `rough` plan was not played again.

**Cost.** A page now sends a frame of a few bytes with its size. Several long uploads on one full link share it more evenly, and so all end later than the first used to. A router of 0.3.1 on the full link keeps the old order.

**Test.** `flow.TestAShortTransferOfNoAnnouncedSizeGoesBeforeLongerOnes`, which fails without the fix, and `fetch.TestUploadLength`. With both halves the finder's script passed five runs of five, with no upload over 3.7 s, and once without its trigger.

**Since then.** [A retry above the session](../takeover-by-retry.md) has replaced the code of this fix. The tests named here play the same case against that.
