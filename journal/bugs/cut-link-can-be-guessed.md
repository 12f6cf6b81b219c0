# cut-link-can-be-guessed

State: open. Rank 2. Harm: exposure.

A revoked reader who sees most of another reader's link, as in a cut-off picture, can work out the rest and get in again.

**Found by.** A review of the journal and the history, by a model, which found it in [the design of the common pass](../common-pass.md) but on no list of bugs.

**Cause.** Each letter beyond the 46th has five of the pass's 64 bits. Whoever has had any link to the site knows its secret, and so can check a guess against the first 34 letters with one hash. The first 60 letters are as good as the link.

**What to try.** A form of link in which no part gives any bit of the pass. Links that are out would stay as they are.

**Why it was not built.** Release 0.7.0 takes just two spellings of a link, and both have the pass in the clear, so its readers would call any other a typo. A new form must be read by one release before the next prints it.
Nor can any form do more than make each missing letter count: ten would leave 50 bits to guess in place of 19, and six would leave 30.

**Test.** `claim.TestAFormerReaderCannotCompleteAnotherReadersCutLink` is expected to fail. It completes a link that lacks ten letters.
