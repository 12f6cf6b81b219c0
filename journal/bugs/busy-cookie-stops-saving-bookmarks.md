# busy-cookie-stops-saving-bookmarks

State: fixed. Rank 2. Harm: lost data.

On a slow disk, a page that kept renewing a cookie stopped `wick browse` from storing anything, so a power cut lost all bookmarks and passwords since it was opened.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** With 100 ms for each sync and a cookie each second, a bookmark of 45 s before a kill was lost in 3 runs of 3.

**Cause.** A save was given up if any kept file changed between its start and its end, and that included writing to the disk.

**Fix.** The files are first read into memory, and those that have changed meanwhile are read again. Only then is anything written.

**Elsewhere.** Chromium's profile is saved by the same code.

**Cost.** The kept files are in memory twice during a save.

**Test.** `browser.TestBookmarksAreSavedAlthoughCookiesChangeWhileTheDiskWrites`, which fails with the fix taken out. The script passed once, and once with its control.
