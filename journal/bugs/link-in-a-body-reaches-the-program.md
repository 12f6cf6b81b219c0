# link-in-a-body-reaches-the-program

State: fixed. Rank 3. Harm: exposure.

A program saw a reader's link if a page's script sent it in a body or an encoded cookie, or packed or scrambled it.

**Found by.** Reading, by a model.

**Cause.** The link was the name by which the browser knew the site, so every script of the site had it. The holder changes no body, and knows only some spellings.

**Fix.** `wick browse` leads from the link to [an alias](../aliases.md) before the program has had a request. Scripts know only that.

**Tried and failed.** Editing bodies would corrupt uploads.

**Elsewhere.** A reader or a program of theirs that writes a link into a body still sends it.

**Cost.** One round trip when a program's site is opened by its link. [The design](../aliases.md#the-price) has the rest.

**Test.** `browser.TestAScriptCannotTellAProgramTheLink` and `TestABookmarkUnderAnAliasOutlastsTheBrowser`, in Chromium and Firefox. `browser.TestAnAliasIsTheSameForAllAndShowsOthersNoVisit` and `serve.TestABrowserIsAskedForAnAliasOnlyWhereLinksAreKeptFromTheProgram` need no browser.
