# record-keeps-erased-names

State: fixed. Rank 3. Harm: exposure.

After an erasure, a copy's record still had the erased file's name and hash, until a hundred or more further changes had it written anew.

**Found by.** A new test, by a model, which searches a whole copy for a word.

**Cause.** The record only gets further lines, and one that forgets a name has that name.

**Fix.** The record is written anew whenever versions are erased or sealed. The router's edition still has the names of deleted files, as [the threat model](../../docs/threat-model.md) says.

**Cost.** One write of the record each time.

**Tried and failed.** Nothing.

**Test.** `history.TestAnOverwrittenFileIsSealedAndNeverErased` and `TestARepeatedOrderReachesAFollowerThatWasOffOrPutBack`.
