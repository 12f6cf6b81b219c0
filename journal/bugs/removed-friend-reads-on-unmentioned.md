# removed-friend-reads-on-unmentioned

State: fixed. Rank 2. Harm: exposure.

The page said only "Removed" of a friend whose link to a site still worked.

**Found by.** A trial of the home page as a new member would use it, by a model, in Chromium on real routers.

**Cause.** The command gave its warning only at a terminal.

**Fix.** The page warns before and after. It and the command also name each site that has a reader of that name. The page now has the other warning that only a terminal got, against opening a link in a usual browser.

**Cost.** Nothing is revoked, since a reader and a friend of one name may be two people.

**Tried and failed.** Nothing.

**Test.** `cli.TestRemovingAFriendTellsOfTheirLinks`.
