# archived-site-loses-its-scripts

State: fixed. Rank 2. Harm: wrong answer.

A site that wget had archived lost its scripts and styles when it was published, since `menu.js?ver=3.7.1` was sent as plain text.

**Found by.** A test against real programs, by a model. The same folder worked from nginx.

**Cause.** A file's type came from its name's last ending, and wget keeps an address's query in the name. Browsers are told not to guess.

**Fix.** If a name has no known ending, and has one before a `?`, or before the `@` that wget writes on Windows, that one counts. The search for authors gets the same name.

**Cost.** Every published file is searched once more after the upgrade.

**Test.** `folder.TestTypesStateOnlyWhatIsKnown`.
