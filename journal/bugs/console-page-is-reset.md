# console-page-is-reset

State: fixed. Rank 2. Harm: availability.

A page with `/console` anywhere in its path was reset, if the web server took one visitor at a time.

**Found by.** An independent test of clients, by a model. The fault came with the fix of [status-page-of-another-host-name](status-page-of-another-host-name.md), and was in no release.

**Cause.** Such a request set off a try of the private page `/console` on a second connection, while the answer was held back. The server was still busy with the first, so the try timed out, and the visitor was refused.

**Fix.** That one common word counts only as the whole path, which is all that the debugger in question answers to.

**Tried and failed.** Judging the held answer by its status or its words was rejected: a visitor can have it compressed, cut into ranges, or sent behind another answer.

**Elsewhere.** A path that holds one of the other names, such as `/server-status`, is still reset at a server that cannot answer a second connection within 3 s. That is the safe side.

**Cost.** None.

**Test.** `serve.TestACommonWordInAPathIsNoPrivatePage`. The finder's script passed. It also passed without its trigger.
