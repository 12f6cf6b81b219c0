# verify-leaves-damage

State: fixed. Rank 1. Harm: wrong answer.

`wick mirror --verify` could leave a damaged file in the copy and still say that it was up to date. On a copy that took minutes to read, it failed each time.

**Found by.** An independent test of mirrors and folders, by a model.

**How it showed.** One byte was changed without a change of the file's times. It stayed wrong if the site restarted during the reading, or was still hashing that file.

**Cause.** Only the first pass read the files, and it recorded nothing of what it found. The time of the reading also counted as the site's silence.

**Fix.** Each file is first checked against the record, whatever the list says. The record stops vouching for a damaged one, so any later pass or run repairs it. Time spent on the copy uses up no patience.

**Elsewhere.** Damage in a kept file that the site has dropped was never looked for. The command now names such files.

**Test.** `mirror.TestVerifyRepairsWhateverItsFirstPassMeets`, `mirror.TestReadingTheCopyUsesUpNoPatience` and `mirror.TestVerifyNamesDamageThatTheSiteCannotRepair`, which all fail on the code before the fix. The finder's script passed in one run with its trigger and in one without. It also passed one run with a pause of 125 s during the reading.
