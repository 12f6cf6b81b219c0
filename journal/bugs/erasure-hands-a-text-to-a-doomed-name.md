# erasure-hands-a-text-to-a-doomed-name

State: fixed. Rank 1. Harm: lost data.

If a file was renamed twice and both later names were erased, the text that was said to stay under the first name was lost.

**Found by.** An independent test of the fix of [erasure-takes-a-text-that-it-says-stays](erasure-takes-a-text-that-it-says-stays.md), by a model, on real routers.

**Cause.** Only the last version without a file was given one, and another erasure already had that version on its list.

**Fix.** Every such version gets a file.

**Cost.** A disk without second names for files takes a copy for each.

**Tried and failed.** To prefer a version that is on no list was weighed. All may be on some list, of which one is then cancelled.

**Test.** `history.TestATextThatWasRenamedTwiceOutlastsErasuresOfItsOtherNames`.
