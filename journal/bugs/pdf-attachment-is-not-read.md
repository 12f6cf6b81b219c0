# pdf-attachment-is-not-read

State: fixed. Rank 2. Harm: exposure.

A PDF was served although a file that `pdfattach` had attached to it named somebody.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** A reader took a text, a sound, an archive, a photograph and a document out of five PDFs, each with a name or place.

**Cause.** wick knew an attached file by a type that is optional, and examined it only if it was packed.

**Fix.** It also follows the references to attached files, including those in packed objects, and examines each whether packed or not. One whose length it cannot tell counts as unread.

**Cost.** A PDF with such a reference is read twice.

**Test.** `metadata.TestFilesThatRealProgramsSaved`, with new samples, which fails without the fix. The finder's script passes with and without its trigger.
