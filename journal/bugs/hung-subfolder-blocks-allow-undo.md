# hung-subfolder-blocks-allow-undo

State: fixed. Rank 2. Harm: exposure.

`wick allow --undo` never ended while a share hung anywhere under the folder, and the file stayed allowed.

**Found by.** An independent test of the fixes for lost folders, by a model.

**How it showed.** The command was stopped after 40 s, and readers still got the author's name.

**Cause.** It went through the whole folder, with no deadline, before it stored anything.

**Fix.** It goes only to the place that was named, gives up on a disk after 10 s, and stores the withdrawal either way. A file stays allowed when it is moved, so if the place could not be read and other files are allowed, the command says so and fails.

**Elsewhere.** The named path itself may now be missing or hang, as long as something was allowed there.

**Test.** `cli.TestAShareThatHangsKeepsNothingFromBeingTakenBack`. The finder's script passed three times with its trigger, and once without.
