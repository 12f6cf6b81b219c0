# unreadable-subfolder-is-deleted

State: fixed. Rank 1. Harm: lost data.

A subfolder that the router could no longer read, as after a `chmod`, was deleted at every follower.

**Found by.** A reading of the code, by a model.

**How it showed.** It was shown in a test of the package, and not on real routers.

**Cause.** The list left out whatever gave a permission error, and copies delete what a list omits.

**Fix.** A file or folder that was published, and now gives an error, stops the list and answers 503. One that could never be read is left out as before.

**Cost.** Taking a file off a site with `chmod` now needs `wick confirm`.

**Test.** `folder.TestWhatCanNoLongerBeReadIsNotTakenForDeleted`, which fails without the rule.
