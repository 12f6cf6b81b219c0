# long-polls-fill-a-busy-site

State: fixed. Rank 2. Harm: availability.

While a router's leg was full, it took only about six slow requests a second, and refused the rest. No release had this.

**Found by.** An independent test of the fix for [site-stays-full-after-a-crowd](site-stays-full-after-a-crowd.md), by a model. Of 1,065 long polls, 743 were refused.

**Cause.** That fix kept a page's room for 8 s for each unanswered request, while other answers waited.

**Fix.** That part was undone, but for the visitors who overtake a backlog. They have room of their own.

**Cost.** [slow-program-takes-in-a-crowd](slow-program-takes-in-a-crowd.md) also shows on a leg that was full already.

**Tried and failed.** Nothing.

**Test.** `session.TestLongPollsAreAdmittedWhileAnswersWait`.
