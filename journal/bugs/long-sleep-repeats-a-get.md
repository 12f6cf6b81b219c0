# long-sleep-repeats-a-get

State: fixed. Rank 1. Harm: wrong answer.

If a reader's computer went to sleep for eight minutes just as its `GET` reached a site's program, that program got the request again when the computer woke.

**Found by.** An independent test of the core on four real routers, by a model. It showed in two runs of two, and in neither of two with a sleep of one minute.

**Cause.** A holder remembers a request for as long as its reader may go on asking. But the reader measured that by a clock that stands still in a sleep.

**Fix.** A sleep counts as silence for a request that has gone out and had no answer. Such a request then ends with an error of its own, which the web layer does not try again, since it cannot know which holder to avoid.
On Linux the sleep is measured by a clock that nobody can set.

**Elsewhere.** After a long pause the stream did end, but the web layer then asked the same holder anew, as one run on real routers showed. The same error covers that, and a request that has been taken to a second holder.

**Cost.** Such a request fails after a sleep of 226 s or more, even at a folder. On other systems it also fails if the clock is set that far ahead within its round trip.

**Test.** `session.TestAnUnansweredRequestIsNotSentAgainOnceItsHolderMayHaveForgottenIt` and `fetch.TestARequestThatAnUnknownHolderMayHaveHadIsNotRepeated` fail without the fix. The finder's script then passed once each with the long sleep, the short one, and a pause in place of the sleep.
