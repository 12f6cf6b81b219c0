# same-size-edit-shows-before-it-is-copied

State: fixed. Rank 1. Harm: wrong answer.

After an edit that kept the size of a file of over 64 MiB, the first router served the new bytes and the second the old, until the file was hashed.

**Found by.** An independent test of folders, by a model. A reader got a recording's new title, the first router was killed, and the same reader got the old title.

**Cause.** A large file is hashed in the background. Until then, both the scan and the request took it for unchanged if its size was. So nothing was stamped, and the request waited for nothing.

**Fix.** A size no longer vouches for a hash. Such a file is stamped as unhashed if it was written after its entry was made, or as soon as a reader asks the first holder for it. The reader then waits until that is published, as for any edit.
The first case also covers an orderly stop and a restore, which had passed over the edit.

**Not built.** To stamp every file whose stamp has changed. Some disks give all files new numbers at each mount, and followers would then serve no film until the whole folder was hashed again.

**Cost.** A large file that was only touched, or that is read while it is hashed anew, counts as edited meanwhile. Its first reader waits for up to 9 s, and followers relay it until the hash is known.

**Test.** `folder.TestALargeEditThatKeepsItsSizeIsStampedBeforeItIsHashed` and `folder.TestNoReaderGetsUnhashedBytesWhileFollowersGiveThoseOfTheLastHash`.
