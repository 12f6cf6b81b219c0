# audit-cannot-tell-who-served-a-file

State: fixed. Rank 2. Harm: checks.

The audit could not tell which of a folder's routers answered. While one follower was allowed to be behind, it passed an old file from any of them.

**Found by.** A review of the project's history, by a model.

**How it showed.** In a planted record, a reader got a version that had been replaced 5 s earlier. **in-step** caught that if the site had no follower, and passed it if it had one, whoever had answered.

**Cause.** Two holders' answers are meant to be alike, so that a reader cannot tell them apart. A follower may be behind for the 15 s that are promised, and 5 s more to copy.

**Fix.** The audit asks the kernel. It watches each follower's copy with inotify, and records each version that arrives and each opening of a file. A follower now excuses an old version only if its own copy was still that old, and if it opened the file during the request.

**Tried and failed.** [Two other ways](../audit-0.3.md#telling-who-answered) were given up earlier. A second request on the same connection, for a file that only marks the holder, was considered and not built: it changes what is asked, and a connection can move between the two.

**Elsewhere.** A "not found" opens no file, so there the follower's copy alone decides. A mirror's old file is excused only if the follower's copy lacked some edit, of any file. Asking that it lacked that very file failed a run of `disks`, for a version that was 1.7 s old: a mirror keeps all its files when it meets only a follower that is behind in any one. One stale answer still passes if a follower that really is behind opens the same file for another reader at the same moment.

**Cost.** One inotify instance for each follower. A router that kept files in memory would make this check fail, and not pass.

**Test.** Six new cases of `check.TestFoldersAreJudgedRightly`, of which the three breaches passed before, and `play.TestACopysVersionsAndOpeningsAreRecorded`. With real routers, each edit was planted 1 s after its recorded time, so that first holders served replaced versions. On that one record the old check found 2 breaches and the new one 7.
