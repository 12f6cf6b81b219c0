# pdf-links-to-the-home-folder

State: fixed. Rank 1. Harm: exposure.

A PDF with a link into the member's home folder was served, and showed the name of her account.

**Found by.** An independent test of the operator's tools, by a model, in 2 of 2 runs.

**Cause.** The manual said that such addresses were read, but only pages and office documents were searched for them.

**Fix.** Each text of a PDF's objects is searched for them. So are XMP's properties and PNG's texts, which had the same gap.

**Cost.** A file with such an address is held back, also one that was served before.

**Tried and failed.** The commits have no other attempt.

**Test.** `metadata.TestAPDFsOwnPropertiesAndAddressesAreRead`.
