# test-restores-too-near-a-folders-end

State: fixed. Rank 3. Harm: checks.

`e2e.TestAFolderOnANewPortHasNoOtherFoldersHistory` failed in 5 of 260 runs, since a restore called its file unsure.

**Found by.** A run of the package beside another change, by a model.

**Cause.** The test unpublished a folder 5 s after the time to be restored. In the four failures that were traced, the follower's evidence ended about 2 s before that, and so within three seconds of the second asked for. Calling the file unsure is then true to that evidence.

**Fix.** The test waits 5 s longer before it unpublishes, and asserts the same. It then passed 392 of 392 runs.

**Cost.** No test shows how near to a folder's end a restore is still sure.
