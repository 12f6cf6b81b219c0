# earlier-page-comes-late

State: fixed. Rank 3. Harm: availability.

If the first router failed just after an edit, readers of that file could wait for over 25 s before a second router gave them its earlier state.

**Found by.** The audit, as the thinnest margin of **served** in its plans `followers` and `disks`.

**How it showed.** In five of about 20 runs, readings took 15 to 28 s, where 30 s are allowed. Other files of the same site came within 2 s.

**Cause.** A follower shows its own earlier copy at once. But if the file was new, or only another follower had the version before, it first waited out the whole relay.

**Fix.** If an earlier state can be shown, a page's relay ends once every other follower has been met for 5 s. While one of those is away too, the wait is as before. A mirror's goes on, since it wants the listed version.

**Tried and failed.** Ending it after 5 s in any case gave 404 for a file that another follower had, in 3 of 20 runs of `holders.TestARelayOutlastsTheFirstHolder`. We had guessed that waiting readers would get 503 just before a returning first holder had met its followers, but no run of `followers` showed that.

**Test.** `holders.TestAnEarlierStateIsShownLongBeforeARelayGivesUp` waits 24.6 s without the fix.
