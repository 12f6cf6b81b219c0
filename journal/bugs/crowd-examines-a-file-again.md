# crowd-examines-a-file-again

State: fixed. Rank 2. Harm: crash or hang.

The first crowd for a large page could take a gigabyte of its router's memory, and cut its tunnels.

**Found by.** An independent test of mirrors and folders, by a model.

**How it showed.** 200 requests for a page of 10 MB took a router to between 850 and 1,305 MiB.

**Cause.** Each request searched the file for authors by itself, and all at once.

**Fix.** One search serves all who ask for a file, and the router makes at most three at a time. See [turns at the disk](../disk-turns.md).

**Elsewhere.** Requests for parts share a search too, and a follower no longer makes one. A text that is too costly as Markdown is no longer tried by each reader who was already waiting.

**Cost.** A large file that is new waits for the search of another.

**Test.** `folder.TestACrowdHasAFileSearchedOnce`, which fails when searches are not shared. In two runs of the finder's script the router reached 50 and 53 MiB, and one run without the trigger passed.
