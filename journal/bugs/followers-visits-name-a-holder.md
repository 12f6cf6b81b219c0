# followers-visits-name-a-holder

State: open. Rank 3. Harm: exposure.

A second router makes a site easier to locate. Over a day, observers name one of an unlisted site's two routers 2.4% of the time, against a limit of 1%, and one of a public site's 7.3%, against 6%.

**Found by.** The project's own measurements of an earlier release.

**Cause.** A follower never stops asking the first holder, and observers on both legs can match those visits by time and size.

**What to try.** Questions and answers of one size at fixed ticks that all followers share, with files copied at a fixed rate. It has not been built.

**Test.** `known.TestAFollowersVisitsNameNoHolderOfAnUnlistedBlock` in `lab/leak/study/studytest`, which is expected to fail. With a fifth of 250 routers observing, it gives 9.7% against 1% blind.
