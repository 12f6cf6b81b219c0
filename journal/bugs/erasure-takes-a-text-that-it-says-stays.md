# erasure-takes-a-text-that-it-says-stays

State: fixed. Rank 1. Harm: lost data.

After a rename, an erasure of the new name said that the text stayed under the old one, and then erased the only copy.

**Found by.** An independent test of folders and histories, by a model, on real routers.

**Cause.** A copy renames its file too, so two versions shared one file.

**Fix.** When an order is bound, a version that stays and has no file gets a second name for the one that goes, or a copy. A renamed version of up to 1 MiB is sealed with bytes of its own.

**Cost.** Such a version takes room twice once it is sealed. A larger one has [its own entry](sealed-renamed-file-shares-its-bytes.md).

**Tried and failed.** To seal every renamed file with its own bytes was weighed: renaming a folder of films would double it. So was a hash in the label, which would let a thief test guesses of a text.

**Test.** `history.TestAnErasureLeavesItsTextToTheNameThatItWasRenamedFrom` and `e2e.TestErasuresTakeJustWhatWasWithdrawnInDrawnStories`.
