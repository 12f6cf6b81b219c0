# friend-knows-a-page-by-its-size

State: open. Rank 3. Harm: exposure.

The friend that carries your reading can name the site about one time in three, if it knows the sizes of the sites' pages.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** The first hop named 34% of sites, where popularity gives 4.7%. All observers together named 23% without sizes. These were not measured again.

**Cause.** Answers are not padded.

**What to try.** Filler after each answer, up to the next of a few sizes, which the reader discards. It costs bytes and no wait, and needs a kind of record that readers of 0.3.1 would ignore. It has not been built.

**Test.** `known.TestAFriendCannotTellAPageByItsSize` in `lab/leak/study/studytest`, which is expected to fail. Its small mesh gives 92%, against 40% by popularity.
