# pdf-title-has-the-members-name

State: fixed. Rank 1. Harm: exposure.

A PDF whose title or subject had the account's full name was served.

**Found by.** An independent test of the operator's tools, by a model, in 2 of 2 runs.

**Cause.** The name was not sought in a PDF's objects, whose texts may be spelt in hexadecimal digits.

**Fix.** Each text of every object is decoded and searched, as [its words](own-link-is-shown-in-a-pdf.md) are.

**Cost.** That of [reading PDFs](names-that-no-pattern-finds.md).

**Tried and failed.** The commits have no other attempt.

**Test.** `metadata.TestWhatAPrintedPDFShowsIsFound`.
