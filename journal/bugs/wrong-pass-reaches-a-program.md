# wrong-pass-reaches-a-program

State: open. Rank 3. Harm: exposure.

Until a site has revoked a link, somebody who has had a whole link to it can have a plain `GET` arrive with a link that the site does not know, and learn that the site is up and about how long the answer is.

**Found by.** What is left of [wrong-pass-reads-pages](wrong-pass-reads-pages.md).

**Cause.** A first request proves only the common pass. The answer is locked, but the holder has made it.

**What it does not allow.** It takes a whole link that has never been revoked. The request has no query or cookie, and nothing of the answer can be read.

**Built and removed.** A program can wait for the link. The median page then took 1,095 ms in place of 624. [The design](../locked-answers.md) has that, and why no first packet can do better.
The audit's check **invited** lets such a request arrive and fail at once, and fails if it gets an answer.

**Test.** `node.TestTheTrueSecretWithAWrongPassReachesNoProgram` is expected to fail.
