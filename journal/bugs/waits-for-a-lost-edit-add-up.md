# waits-for-a-lost-edit-add-up

State: fixed. Rank 3. Harm: availability.

If the first router failed just after it had told its followers of an edit, a reader of that file waited about 15 s for its earlier state, where 10 s were needed.

**Found by.** CI, in which `holders.TestAnEarlierStateIsShownLongBeforeARelayGivesUp` failed. It then failed in 17 of 480 runs.

**Cause.** In those runs the first router's walk found the edit at the last moment, so it was never published. The reader waited 10 s for a follower to publish it, and only then began the 5 s in which other followers may give the bytes.

**Fix.** The bytes are sought while the edit waits to be published. Nothing is shown before that, as before.

Our first form of this began a large file whose giver had gone during that wait, so the answer broke. After a wait of a second, such a file is now sought anew, and so is one that was not found. `holders.TestALargeEditThatIsLostWhileAReaderWaitsGivesWayToTheEarlierState` fails 8 runs of 8 without that.

**Cost.** Bytes may be relayed for a request that is then refused.

**Tried and failed.** Looking for other followers as soon as the first router is overdue changed nothing (52 of 1,000 runs failed), since they had met already.

**Test.** `holders.TestAnEarlierStateIsShownAsSoonIfTheLostEditIsUnpublished` fails 24 runs of 24 without the fix, and passes 200 of 200 with it. The first test, with its limit unchanged, passes 480 of 480.
