# generated-site-links-give-404-2

State: fixed. Rank 2. Harm: availability.

`/essays` did not lead to `essays.html` if a folder `essays` lay beside it.

**Found by.** A second input of an earlier bug's kind, written by a model and unseen by the first fix's author.

**Cause.** The ending was tried only if nothing had the name.

**Fix.** Without a final slash, the page comes before the folder. With one, the folder comes first, and if there is none or it would give 404, the reader is sent to the page.

**Tried and failed.** Nothing.

**Cost.** Where both `essays.html` and `essays/index.html` exist, `/essays` now gives the former.

**Test.** `folder.TestAPageAnswersWithoutItsEndingBesideADirectoryAndWithASlash`.
