# one-of-two-followers-goes-back

State: fixed. Rank 2. Harm: wrong answer.

If the first router fails just after an edit while one of two second routers is stalled or split off, a reader could get the edit from one of them and then the version before from the other.

**Found by.** [The model of second routers](../replica-model.md), in 3 of 6,000 stories of fresh seeds, and 3 of 1,800 that were aimed at arbiters. It was not run with real routers.

**Causes and fixes.**

1. Both followers gave the notice by which one publishes alone, within about a second, and each took it for its own. The notice now depends on the follower's rank, and the later rank gives way. That mends the first two stories.
2. After two edits in a row, followers published both at once, and each showed its own copy in place of the lost second one. A follower now gives up a version that was never published by itself, if another is still copying that path.
3. A follower that heard a first holder on an old disk needed no arbiters, so another's notice did not stop it. Only a first holder that serves now stands in for them.
4. A follower that a signpost had stopped got that signpost from another which did not serve, and went on by a holder's word from long before. It now needs a new word.
5. After two edits, one follower published the first by a notice and showed it. The other, once vouched for, went on showing the version before that. The first now names the sums of what it shows, and the other gives up what is earlier.

Each fix mended only its own stories. Of 3,000 stories of fresh seeds, the same two broke an invariant before and after, neither by these causes. Of 2,000 more, one did so afterwards, by [an unnoticed snapshot](unnoticed-snapshot-counts-old-arbiters.md).
Of 2,000 stories that were aimed at a crash just after an edit, 18 broke one before and none after. In 157 and then 165 of them, no follower gave the edited page 25 s later. The fifth cause was the one that the first 1,200 of these still showed after four fixes.

The second and fifth fixes have since become [one rule](../uncopied-edits.md), which has no limit of 256 files.

**Not built.** A follower could give up its earlier versions when it publishes alone while another is silent. That would refuse a lost edit's page whenever one of two followers sleeps.
A second notice to break the tie would make the pair recognisable in the mesh. To give up all earlier versions on being vouched for would refuse pages that both followers agree on.

**Not settled.** No story has shown these, and none was aimed at them: and the earlier rank's notice may be held up for over 3 s.

**Test.** `replica.TestNoFollowerShowsAnEarlierVersionThanAnotherHasShown`.
