# listing-omits-a-lost-file

State: open. Rank 3. Harm: wrong answer.

If somebody deletes or edits a file in a follower's copy, its listing of that folder lacks the file until it has been fetched again.

**Found by.** An independent test of the fixes for lost folders, by a model.

**Cause.** A listing is made from the disk, and the copy's record cannot say cheaply what one folder should have.

**Tried and failed.** No fix was tried. Refusing the whole listing would keep readers from the folder's other files for as long as the first holder is off.

**Test.** `holders.TestAFollowerShowsNoListingThatLacksALostFile`, which is expected to fail.
