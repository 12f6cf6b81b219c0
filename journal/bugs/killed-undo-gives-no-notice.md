# killed-undo-gives-no-notice

State: fixed. Rank 2. Harm: exposure.

If `wick allow --undo` was stopped halfway, the files were held back but the mesh was never told, so an old disk would serve them again.

**Found by.** A tester's reading of the code, by a model.

**How it showed.** The test of commands' writes showed it in seven cases, once it included this command.

**Cause.** The agreement was changed first, and the notice was stored by a second write.

**Fix.** The notice comes first. By itself it only makes older copies of the directory hold more back.

**Tried and failed.** Nothing.

**Elsewhere.** The test checks of each command that a change which has happened has all its notices.

**Cost.** None.

**Test.** `cli.TestACommandHappensWhollyOrNotAtAllWhereverItFails/undo`, which fails with the old order.
