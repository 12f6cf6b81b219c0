# restore-publishes-inside-the-routers-directory

State: fixed. Rank 3. Harm: exposure.

`restore` and `block resume` published a folder that lay inside the new router's directory, which `wick publish` refuses.

**Found by.** A reading of the code, by a model.

**Cause.** They had their own copy of the checks, which lacked that one.

**Fix.** All of them use `checkPublishable`.

**Cost.** None.

**Test.** The script `holders` of `cmd/wick` fails without the fix.
