# site-taken-off-looks-live

State: fixed. Rank 2. Harm: wrong answer.

A site that was taken off stayed green, and gave out links that opened nothing. Publishing its folder again made another site, so its readers' links stayed dead, and its card could not be removed.

**Found by.** A trial of the home page as a new member would use it, by a model, in Chromium on real routers.

**Cause.** The card showed the state of the claim alone, and no button passed `--as`.

**Fix.** The card says "not published", gives no links, and can be removed. The chooser offers to put the site back, and names those whose links will then open the folder. A closed inbox comes back only as an inbox, since its senders have its link.

**Cost.** The member chooses the folder again, since wick does not store what was unpublished.

**Tried and failed.** Nothing.

**Test.** `cli.TestASiteThatWasTakenOffSaysSoAndComesBackWithItsLinks` and `cli.TestAnInboxComesBackOnlyAsAnInbox`.
