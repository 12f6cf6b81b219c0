# cut-link-can-be-guessed

State: open. Rank 2. Harm: exposure.

A revoked reader who sees most of another reader's link, as in a cut-off picture, can work out the rest and get in again.

**Found by.** A review of the journal and the history, by a model, which found it in [the design of the common pass](../common-pass.md) but on no list of bugs.

**Cause.** Each letter beyond the 46th has five of the pass's 64 bits. Whoever has had any link to the site knows its secret, and so can check a guess against the first 34 letters with one hash. The first 60 letters are as good as the link.

**What to try.** A form of link in which no part gives any bit of the pass. Links that are out would stay as they are. No fix has been tried.

**Test.** `claim.TestAFormerReaderCannotCompleteAnotherReadersCutLink` is expected to fail. It completes a link that lacks ten letters.
