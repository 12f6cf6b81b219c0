# friend-knows-a-page-by-its-size

State: open. Rank 3. Harm: exposure.

The friend that carries your reading can name the site about one time in eleven, if it knows the sizes of the sites' pages. Large files, and sites that run 0.3.1 or use TLS, are easier to name.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** The first hop named 34% of sites, where popularity gives 4.7%. All observers together name 25% without sizes.

**Cause.** Answers were not padded, and now take one of a few sizes.

**Fix.** Only in part. A holder [fills up each HTTP/1 answer](../filler.md), which took the 34% to 9.1%. The study has one answer to a page. The number and sizes of a page's pictures tell more, and were not measured.

**Tried and failed.** Only one size for all answers would leave nothing to tell. [The journal](../filler.md#options) says what that would cost.

**Cost.** Pages take about 40% more bytes, and no answer over 64 KiB more.

**Test.** `known.TestAFriendCannotTellAPageByItsSize` in `lab/leak/study/studytest` is expected to fail. `session.TestAnswersTakeOneOfAFewSizes` and `daemon.TestAnHTTPAnswerGetsFillerHoweverItEnds` show the part that is fixed.
