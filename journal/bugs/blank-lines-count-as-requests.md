# blank-lines-count-as-requests

State: fixed. Rank 2. Harm: availability.

An upload that quoted a request for a private page, and had lines of only blanks, lost its answer and could cost the router 40 s of processor time. No release had this.

**Found by.** An independent test of this release's fixes, by a model.

**How it showed.** A note with 12 such lines got no answer in 4 runs of 4.

**Cause.** [The fix for folded lines](folded-line-opens-private-page.md) copied the header at each line of blanks, and counted each copy as a request.

**Fix.** Only a header's first such line counts, since a server that ends headers there never sees a second.

**Elsewhere.** That fix also copied a field anew for each folded line. They are now joined once.

**Cost.** None.

**Test.** `program.TestAnUploadThatQuotesARequestIsAnsweredWhateverItsBlanks`, which fails with the fix taken out. The script passed once, and once with its control.
