# rival-rekeys-both-lose

State: open. Rank 3. Harm: availability.

If one router replaces a site's links in a split, and another later rekeys it without `--new-links`, nobody serves it after the split. Both say that they are superseded, and one more rekey mends it.

**Found by.** An independent test of keys and links, by a model. It showed in 3 of 3 runs.

**Cause.** The first router has the older claim. The second has links that the mesh now says have ended, so it stops, since a thief may have them.

**Fix.** None was found. The second router cannot make the new links, and the first cannot sign a newer claim, without the site's key. A running router need not have that.

**Tried and failed.** A router with the best claim was made to ignore the end of its links. The seized links then worked again, and `home.TestNoOldCopyBringsBackASeizedLink` failed, as did three more tests of new links.

**Test.** `e2e.TestOneOfTwoRivalsServesThoughTheEarlierMadeNewLinks` is expected to fail. It also plays the remedy.
