# mirror-fails-when-edited-folder-becomes-file

State: fixed. Rank 3. Harm: availability.

`wick mirror --delete` failed once if the site had turned a folder into a file, and the member had edited one file of that folder and added another.

**Found by.** An independent test of mirrors, by a model.

**Cause.** The edit was set aside first, and so the folder's own name was taken there.

**Fix.** A name that is taken goes to the next numbered folder.

**Test.** `mirror.TestAFolderWithTheMembersWorkGivesWayToAFile`.
