# What a history covers

**Gone.** [History by evidence](history-by-evidence.md) has since replaced all of this.

Four bugs made a restore give wrong files and succeed. In each, the history counted as complete unless some path of the code had noted a gap, and each path that forgot to was a wrong answer.

Now `orders.json` stores the vector of changes for which the history has all its lines, and the time of the earliest version that the copy was still to get. It is written only after those lines and the record are on the disk. Whatever lies between it and the edition is worked out from the edition, by a pass or by a restore itself:

- A version that the edition had and the copy did not is missing.
- A counter that no entry bears any more was a change of an unknown path. Each path that changed later is unsure from then on. Runs have no order, so a gap in one counts against the changes of every other.

| Option | Verdict |
| --- | --- |
| Note a gap in each of the four places | Leaves the fifth |
| Write a line ahead of each change | Not built. It doubles the history, and knows nothing of changes that were undone or never hashed |
| Store the coverage only when the copy is whole | One file that does not fit would hold it back for good, and make everything unsure |
| Narrow a gap by the follower's own clock | It compares two machines' clocks |
| **Store the covered vector, and call the rest unsure** | Chosen |

No option was timed. The price is that a restore names more files than really differ: one file that is edited twice during an absence makes every file that changed later in that absence unsure. A restore with unsure files now exits with 1.

A history of version 1 is taken to cover the changes that its lines and the record show. An independent test, by a model, found that a path which had been erased then came back as unsure, so paths that are gone and unrecorded are left out. So gaps that 0.5.0 failed to note stay unknown.
