# hung-stick-blocks-revoking

State: fixed. Rank 2. Harm: crash or hang.

While `wick keys remove FILE` waited for a stick that hung, no link could be revoked.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** The backup was written and read back under the directory's lock.

**Fix.** It is written first. Under the lock, the keys are erased only if they are still those that the file has.

**Cost.** If another command adds a key meanwhile, the removal must be repeated.

**Test.** `cli.TestOtherCommandsGoOnWhileKeysAreWrittenToAFile`.
