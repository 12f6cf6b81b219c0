# followers-delay-resuming

State: fixed. Rank 2. Harm: availability.

With several followers, open connections waited up to a minute after their holder was back.

**Found by.** An independent test of the core, by a model.

**How it showed.** With seven followers and a pause of 40 s, some connections went on 56 to 64 s late.

**Cause.** A stream that resumes tries the picks in turn, and waited up to 8 s after each wrong holder.

**Fix.** While other holders answer, its hellos are no further apart than unanswered ones, which is about 2 s unless the router is reading many blocks.

**Elsewhere.** New streams keep the longer gap, since for them Elsewhere may mean a crowded holder.

**Cost.** Such a stream sends up to four times as many hellos during a long outage. A router that reads dozens of blocks at once still waits up to 8 s for each holder.

**Test.** `session.TestAStreamSoonFindsItsHolderAgainAmongMany` fails without the fix. The finder's script passed once with its trigger and once without. The longest wait was 14.7 s.
