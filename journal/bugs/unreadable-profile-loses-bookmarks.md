# unreadable-profile-loses-bookmarks

State: fixed. Rank 3. Harm: lost data.

If the browser's stored bookmarks or logins could not be looked at when `wick browse` started, as on a failing disk, they were deleted.

**Found by.** A reading of the code, by a model.

**Cause.** A file or folder that gave an error counted as absent, and the stored profile was then replaced by a copy of what had been loaded.

**Fix.** Only a file that is not there is left out. Any other error stops the start or the save, and names the file.

**Cost.** The browser does not start until the file can be read or has been removed.

**Test.** `browser.TestStoredFilesOutlastAStartAtWhichTheyCannotBeRead` fails without the fix. It was not run with a real browser.
