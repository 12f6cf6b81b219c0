# publish-beside-keys-remove-voids-the-paper

State: fixed. Rank 3. Harm: wrong answer.

If you first published while `wick keys remove` waited for you to type its words, it said that those words stayed good, although they did not own the block. After that it refused paper altogether.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The command ran in one terminal, and `wick publish` in another.

**Cause.** The shown phrase was not stored yet, so `publish` made another. When the removal failed, it stored the shown one as a second.

**Fix.** If other keys have come meanwhile, the command stores nothing, and says that the words are void. The next run shows the phrase that owns the block.

**Tried and failed.** Nothing.

**Elsewhere.** Giving up or stopping the command at its prompt ends in the same place.

**Cost.** None.

**Test.** `internal/cli.TestWordsAreVoidIfAnotherCommandMakesAPhraseMeanwhile` fails without the fix. The finder's script failed in 2 of 2 runs before the fix, and passed after it, once with its trigger and once without.
