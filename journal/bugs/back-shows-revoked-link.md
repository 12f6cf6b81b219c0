# back-shows-revoked-link

State: fixed. Rank 3. Harm: wrong answer.

After a link was revoked, the browser's Back button showed it as one to send.

**Found by.** A trial of the home page as a new member would use it, by a model, in Chromium on real routers.

**Cause.** A button's outcome was shown for ever at its address. Chromium also keeps a page for the Back button although it is marked `no-store`.

**Fix.** An outcome is shown once. After that only its link or invitation is, for as long as that works. Each page changes a cookie that means nothing, at which Chromium drops the pages that it has kept.

**Cost.** Loading a page again drops the notes of its outcome.

**Tried and failed.** The first half alone passed without a browser, and changed nothing in Chromium.

**Test.** `cli.TestGoingBackShowsNothingThatHasStoppedBeingSo` and `e2e.TestTheBackButtonShowsNoRevokedLink`.
