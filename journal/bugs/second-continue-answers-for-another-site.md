# second-continue-answers-for-another-site

State: fixed. Rank 3. Harm: wrong answer.

A Java program that uploaded through the HTTP proxy could get that site's answer as the answer of the next site that it asked.

**Found by.** An independent test of this release's fixes, by a model.

**How it showed.** The site sent `100 Continue` twice, and its final answer 2 s later.

**Cause.** The client takes a second 100 for the final answer. [The fix for interim answers](interim-answers-for-another-site.md) passed on every 100 once one was asked for.

**Fix.** Only the first is passed on. An interim answer and a 204 also lose any length that the site has stated.

**Cost.** None.

**Test.** `proxy.TestAClientGetsNoInterimAnswerThatItHasNotAskedFor` and `proxy.TestAnswersReachTheClientAsTheyMust` fail without the fix. The finder's script passed once with its trigger and once without.
