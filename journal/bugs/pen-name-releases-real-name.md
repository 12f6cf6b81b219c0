# pen-name-releases-real-name

State: fixed. Rank 1. Harm: exposure.

For a file with a pen name and a real name, "That is my pen name" allowed both for good. A later file with only the real name was then served, and the page had no way back.

**Found by.** A trial of the home page as a new member would use it, by a model, in Chromium on real routers.

**Cause.** One button passed all of the file's names.

**Fix.** Each name has a button that quotes it. A site's card lists its pen names, each with a button that holds it back again.

**Cost.** Names that were allowed before stay so. The card now shows them.

**Tried and failed.** Nothing.

**Test.** `cli.TestAPenNameIsAllowedAloneAndCanBeTakenBack`.
