# rekey-makes-everything-new

State: fixed. Rank 1. Harm: wrong answer.

After a site was rekeyed, all of its files showed as new to those who follow it.

**Found by.** An independent test of clients and writers' tools, by a model, on real routers.

**Cause.** A feed's identifiers and dates came from the key of its entity tags, which a rekey changes.

**Fix.** They come from the site's address. The feed is given only with the list of files, which has the hashes anyway.

**Cost.** All entries show as new once more, when the site's router is upgraded.

**Tried and failed.** Nothing else was tried.

**Test.** `folder.TestARekeyChangesNoFeed`.
