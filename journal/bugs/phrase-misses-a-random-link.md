# phrase-misses-a-random-link

State: fixed. Rank 3. Harm: availability.

A reader who was added after the computer's start, and before the router had caught up with a friend, got a random link that a recovery from the phrase alone did not bring back.

**Found by.** An independent test of [sealed copies with receipts](../testing-saved-at-a-friend.md), by a model.

**Cause.** The link that the reader's name gives [may have been revoked](stopped-router-gives-out-revoked-link.md), and the phrase could work out no other.

**Fix.** Such a link derives from a random number, and a notice has that number in the place of its moment. `wick link add` looks for those notices. Each belongs to the link that the name gave then, so that removing the reader on a disk which never knew the spare ends that too.

**What it does not bring back.** A spare from before this release, one whose notice never reached a friend, and one beside a link that had indeed been revoked. `--link` still lets those in.

**Cost.** One more record in the mesh for each such link. The command does not wait for it.

**Tried and failed.** The commits have no other attempt.

**Test.** `home.TestThePhraseBringsBackALinkFromBeforeTheRouterCaughtUp`. Its recovered router now has the mesh's notices, as a real one does.
