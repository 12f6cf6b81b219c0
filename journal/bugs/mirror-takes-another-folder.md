# mirror-takes-another-folder

State: fixed. Rank 2. Harm: wrong answer.

Given a link to a folder with `.wick` in its path, `wick mirror` copied another folder of the site and said that it was up to date.

**Found by.** An independent test of mirrors and folders, by a model.

**How it showed.** A link that ended in `/archive/ada.wick/essays/` gave the site's top folder `essays`.

**Cause.** The path was taken from after the last `.wick/` in the text.

**Fix.** It follows the first host. If the text starts with a host or a nickname, nothing in its path is read as one.

**Test.** `cli.TestThePathOfAPastedLink`, which fails on the code before the fix, and `cli.TestAFolderMayBeNamedLikeASite`. The finder's script passed in one run with its trigger and in one without.
