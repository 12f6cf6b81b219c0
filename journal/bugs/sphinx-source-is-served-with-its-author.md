# sphinx-source-is-served-with-its-author

State: fixed. Rank 1. Harm: exposure.

The copies that Sphinx makes of a site's sources were served with an author that held back the sources themselves.

**Found by.** An independent test of the operator's tools, by a model, in 2 of 2 runs.

**Cause.** They end in `.rst.txt`, and only the last ending chose the rules.

**Fix.** A known ending before `.txt` counts, for Markdown, pages and data too. Sphinx's directives for authors are read.

**Cost.** Such copies are held back, also those that were served before.

**Tried and failed.** The commits have no other attempt.

**Test.** `metadata.TestOneWordOfANameInTheMiddleOfACommentIsFound`.
