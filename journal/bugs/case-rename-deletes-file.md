# case-rename-deletes-file

State: fixed. Rank 1. Harm: lost data.

On a disk that ignores letter case, `wick mirror --delete` removed a file whose name had changed only in case, and said that the copy was up to date.

**Found by.** An independent test of mirrors and folders, by a model.

**How it showed.** On exFAT, one file and one folder were renamed at the site. The copy was left with one file of twelve.

**Cause.** The file was found under its new name, and then removed under its old one.

**Fix.** Before anything is compared, a dropped name that the disk takes for a listed one is renamed, and its record follows. That takes two steps, by way of `.wick-mirror/changed`.

**Tried and failed.** The first fix passed the finder's script only because the command failed. The kernel still remembered the folder under its new name, so the second step was refused, and the folder was left under a random name among the site's files. The copy now makes the kernel ask the disk again, and takes the first step back if that does not help.

**Elsewhere.** Followers share the code. Names that differ in how their accents are written are treated alike, but no disk that merges those was at hand.

**Test.** `mirror.TestARenameInCaseAloneLosesNothing` on a real exFAT disk, which fails without the renaming and with the first fix. With the final code the script exited 0 with all twelve files, in two runs with its trigger and in one without.
