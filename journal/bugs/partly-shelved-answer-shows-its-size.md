# partly-shelved-answer-shows-its-size

State: fixed. Rank 3. Harm: exposure.

If only some pieces of an answer came from shelves, the reader's first hop learnt more of its size than filler allows. No release had this.

**Found by.** A model that had not built [shelves](../shelves.md).

**How it showed.** Four answers of 64 to 113 KiB, which otherwise look alike, took 4, 8, 32 and 64 KiB beside their shelved first piece. With the last piece shelved, the flow gave the header's exact length.

**Cause.** [Filler](../filler.md) counted only the bytes that went in full, and an order that ended an answer left those before it unpadded.

**Fix.** An order pads what has gone before it, and what follows is filled up like the end of a long answer.

**Test.** Shelves and their tests are gone, and [the depot](../depot.md) has taken their place. `session.TestAnAnswerTakesAsManyBytesByDepotAsInFull` has the same case.
