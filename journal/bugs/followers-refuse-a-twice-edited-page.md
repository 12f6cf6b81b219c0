# followers-refuse-a-twice-edited-page

State: not shown. Rank 3. Harm: availability.

In two runs of the audit's plan `followers`, a small file got 503 after it had been edited repeatedly just before its first holder was lost.

**Found by.** The check **served**, with seed 9. One run was starved, and is described with [the model](../replica-model.md#not-settled). The other had a quiet machine, and 2 of 2,030 readings failed.

**How it showed.** The file was edited at 35.6, 38.3 and 40.4 s. Readings began at 39.8 and 39.9 s, and the first holder was cut off from 40.8 to 57.8 s. Both were refused at about 61.6 s, after it was back, and just as the file was edited twice more. One of the two followers had returned from an absence at 30.6 s.

**Cause.** It is not traced. The plan passed two other runs that day with the model's first eight fixes. The quiet failure had five more, which refuse slightly more pages in the model.

**The try.** Nothing was run again, and the check is unchanged. Start at `noteReplaced` and `showsEarlier` in package `replica`, and at the end of `seek` in `holders`.
