# pen-name-covers-a-second-name

State: fixed. Rank 2. Harm: exposure.

An allowed pen name also let through the name under which an EPUB 3 files its author, and a second author on a wrapped line.

**Found by.** An independent test of the writer's features, by a model.

**How it showed.** Of 29 made-up files with a pen name and another name, 11 passed as having only the pen name.

**Cause.** A value ended at the first line that was not indented, even inside brackets or quotes. The sort name was read only in the form of EPUB 2.

**Fix.** A value that is not closed counts as unread, and sort names count as authors. That stops four of the 11. The others are among the [lesser finds](../writers-features-lesser-finds.md).

**Test.** `metadata.TestAPenNameCoversNothingElse` has four more cases, which fail without the fix.
