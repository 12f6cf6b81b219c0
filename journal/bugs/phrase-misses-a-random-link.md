# phrase-misses-a-random-link

State: open. Rank 3. Harm: availability.

A reader who is added after the computer's start, and before the router has caught up with a friend, gets a random link. After a recovery from the phrase alone, that link opens nothing until you run `wick link add` with `--link`.

**Found by.** An independent test of [sealed copies with receipts](../testing-saved-at-a-friend.md), by a model.

**Cause.** The link that the reader's name gives [may have been revoked](stopped-router-gives-out-revoked-link.md), and the phrase can work out no other. On systems other than Linux, that is so whenever no friend is up.
The command says so. A backup and friends' sealed copies have the link.

**Fix.** None is built. A notice in the mesh could tell the phrase of each such link, for one more record for each reader.

**Test.** `home.TestThePhraseBringsBackALinkFromBeforeTheRouterCaughtUp`, which is expected to fail.
