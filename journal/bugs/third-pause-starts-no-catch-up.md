# third-pause-starts-no-catch-up

State: fixed. Rank 2. Harm: wrong answer.

A virtual machine that was paused again within ten minutes did not catch up, and its programs could answer revoked links until the news came.

**Found by.** An independent check of recorded requests against the promises, by a model, on real routers. After two earlier pauses, a router with two friends let revoked links in during 3 of 6 runs.

**Cause.** A friend's word on the time could start one catch-up in ten minutes, so that a lying friend cannot keep a router dark. True pauses used that allowance up too.

**Fix.** A true pause shows in the word of every friend who is up. So the limit now holds only while some other friend, who was up then and still is, has shown no leap.

**Cost.** A router's only friend, or all its friends together, can start any number of catch-ups. They could keep it dark anyway.

**What is left.** A friend who stays up and never tells the time brings the old limit back for the others.

**Not built.** A shorter catch-up beyond the allowance would still let one liar cut visitors off at will.

**Test.** `node.TestEveryPauseOfAMachineStartsACatchUp` fails without the fix, and `node.TestAFriendWhomAnotherDoesNotBearOutStartsOneCatchUpInTenMinutes` keeps the limit.
