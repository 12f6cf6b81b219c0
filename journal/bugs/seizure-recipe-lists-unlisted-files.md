# seizure-recipe-lists-unlisted-files

State: fixed. Rank 2. Harm: exposure.

The recipe for a seizure let readers list the files of a folder that had been published with `--no-list`.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** After the recipe's `publish`, a reader's mirror copied a file that no page links to.

**Cause.** `publish` kept the choice only for a folder that was being served, and the restored one was paused.

**Fix.** It keeps the choice of any block that has the folder, paused or not. A folder that takes the place of a paused one without a list gets none either, whatever its path.

**Tried and failed.** Nothing.

**Elsewhere.** `serve` does the same, and so do given-up blocks. With paper alone the choice is unknown, and `publish` says that readers can list the files.

**Cost.** None.

**Test.** The script `seizure-later.txtar` of `internal/cli.TestScripts`, which fails without the fix. The finder's script passed with and without its trigger, in two runs of each.
