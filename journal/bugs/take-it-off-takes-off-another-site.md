# take-it-off-takes-off-another-site

State: fixed. Rank 2. Harm: availability.

The home page's button for one site also unpublished another that had the same folder.

**Found by.** An independent test of clients and writers' tools, by a model, on real routers.

**Cause.** The button named the folder.

**Fix.** It names the site.

**Cost.** It takes off all of that site's folders, and says so.

**Tried and failed.** Nothing else was tried.

**Test.** `homepage.TestTheButtonTakesOffASiteAndNotAFolderThatAnotherMayShare`.
