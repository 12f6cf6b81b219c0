# manuscript-folder-names-its-author

State: fixed. Rank 3. Harm: exposure.

The author's name was taken out of a page's own name, but went unmentioned in the name of its folder.

**Found by.** A model that [tried wick as a new member](../a-new-members-trial.md).

**How it showed.** The page of `Surname/tides.odt` would have been `Surname/tides.md`.

**Cause.** The converter was given only the file's name.

**Fix.** The preview points out such a folder. Its name is the member's own to change, and readers can list it even while it has no page.

**Test.** `manuscript.TestAFolderThatIsNamedAfterTheAuthorIsPointedOut`.
