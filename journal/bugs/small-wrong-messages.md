# small-wrong-messages

State: fixed. Rank 3. Harm: wrong answer.

A catalogue lost a line that had colour codes without saying so, and `wick release fetch` could call a release damaged while it was being offered anew.

**Found by.** A review of the journal and the history, by a model, which found it in [a test of the buttons](../test-of-aliases-links-and-buttons.md) and [an earlier bug's entry](stopped-fetch-blocks-the-next.md) but on no list of bugs.

**Cause.** A colour code's last letter passed for the first of the link. And a file that ends early was taken for withdrawn only if the friend no longer had its start.

**Fix.** A plain catalogue loses its colour codes before it is read. After a wrong checksum, a fetch also asks whether the file goes on where it had ended.

**Cost.** One more request after a wrong checksum.

**Test.** `news.TestCataloguesAsPeopleWriteThem` and `release.TestAFileThatIsOfferedAnewHalfwayIsNotCalledAltered`.
