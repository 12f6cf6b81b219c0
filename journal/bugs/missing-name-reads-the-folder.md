# missing-name-reads-the-folder

State: fixed. Rank 2. Harm: availability.

Requests for a missing name with an accent, in a large folder, kept all other readers waiting.

**Found by.** An independent test of mirrors and folders, by a model.

**How it showed.** With 50,000 files, the router answered 6 to 18 requests a second, and took about 400 MiB.

**Cause.** Each request read and normalised all the folder's names, in case the accent was written the other way.

**Fix.** Requests share one index of the names. It is read again when the folder changes, or after 2 s.

**Test.** `folder.TestACrowdAfterAMissingNameHasTheFolderReadSeldom`, which fails when each request reads the folder. In two runs of the finder's script the router answered 175 and 165 requests a second in under 60 MiB, and one run without the trigger passed.
