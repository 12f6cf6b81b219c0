# pasted-link-is-refused-by-the-page

State: fixed. Rank 3. Harm: availability.

The home page refused a link that mail had folded and quoted, and its search box found nothing for a link among other words.

**Found by.** A model that [tried wick as a new member](../a-new-members-trial.md).

**How it showed.** Pasted into the field for an inbox's link, such a link gave "you have no such nickname".

**Cause.** A field of one line turns a line break into a space, and quote marks were dropped only after a line break. The search box wanted the link alone.

**Fix.** Quote marks are dropped after a space too, and the search box opens the first valid link in its text.

**Test.** `cli.TestLinksAreFoundInTheirWrappings` and `homepage.TestALinkPastedIntoTheSearchBoxIsOpened`.
