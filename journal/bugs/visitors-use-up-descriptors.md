# visitors-use-up-descriptors

State: fixed. Rank 1. Harm: wrong answer.

When a router ran short of file descriptors, readers were told that published files did not exist, and `wick unpublish` failed.

**Found by.** An independent test of mirrors and folders, by a model.

**How it showed.** With a limit of 256 and 150 downloads, 40 requests got 404, and 255 descriptors were in use.

**Cause.** The reserve was consulted for each connection, but it is each request that opens files. And every failure to open one gave 404.

**Fix.** Each request consults the reserve. A fault gives 503, for files, parts, front pages and listings alike.

**Elsewhere.** Other holders' requests follow the same rules. See also [unreadable-copy-of-router-is-served](unreadable-copy-of-router-is-served.md). Friends who call over TCP still do not consult the reserve.

**Cost.** One file that cannot be read for a fault of the disk makes its folder's page unavailable.

**Test.** `folder.TestAShortageOfDescriptorsGivesNoWrongAnswer`, which fails when faults give 404, and `folder.TestARequestThatIsNotAdmittedOpensNothing`. The finder's script failed with the rules for names alone. With the fix it passed in two runs, with 225 descriptors in use and no 404, and in one without its trigger.
