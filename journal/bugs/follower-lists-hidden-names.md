# follower-lists-hidden-names

State: fixed. Rank 2. Harm: exposure.

With `--no-list`, a follower showed the names in a folder whose front page was held back.

**Found by.** An independent test of folders and followers, by a model.

**How it showed.** An unlinked draft's name was in the follower's listing, and `wick mirror` copied the whole site.

**Cause.** A holder hid names only if it found a front page on its own disk, and one that is held back is not copied.

**Fix.** The list for holders gets an empty file, `index.html-withheld`, wherever it would lack a front page. Earlier releases take that name for a front page too, which a new field would not have achieved.

**Elsewhere.** That covers an editor's backup and every other front page that is not copied. A follower also hides names while a listed front page is yet to come.

**Cost.** The empty file appears in the copy.

**Test.** `holders.TestAFollowerHidesTheNamesBesideAFrontPageThatItLacks`, which fails without either half. The finder's script passed three times with its trigger and once without.
