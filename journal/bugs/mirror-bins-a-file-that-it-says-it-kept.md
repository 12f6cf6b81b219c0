# mirror-bins-a-file-that-it-says-it-kept

State: fixed. Rank 1. Harm: lost data.

When a site dropped a file and made a folder of that name, `wick mirror` said that it had kept the file, but had put it in the bin, where it expired.

**Found by.** An independent test of folders and copies, by a model, on real routers.

**Cause.** Making a folder binned any recorded file in its way, whether or not `--delete` was given.

**Fix.** Without `--delete`, such a file goes to `.wick-mirror/changed`, which never expires, and the command says so.

**Cost.** The file takes room until the member deletes it.

**Tried and failed.** Nothing else was tried.

**Test.** `mirror.TestADroppedFileThatGivesWayToAFolderNeverExpires`.
