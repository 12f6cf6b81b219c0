# undo-from-a-kept-file-is-refused

State: fixed. Rank 2. Harm: availability.

To move an editor's backup over its page, or to copy one of the site's files over another with its date, gave 503 until `wick confirm`. No release had this.

**Found by.** An independent test of [the doubt of restores](restore-in-place-passes-for-edits.md), by a model.

**Cause.** Both bring back an earlier content with an earlier date, and only a move from a published name was excused.

**Fix.** A file is believed if a scan has seen it under another name in the folder, or the site still has another with that content and date.

**Cost.** A restore passes for an edit if the site keeps a copy of that very version, with its date. Nothing tells it from a copy made by hand.

**Test.** `folder.TestOrdinaryChangesWithOldDatesOrContentsAreBelieved`.
