# packaged-service-serves-replaced-folder

State: fixed. Rank 1. Harm: exposure.

Under the packaged service, a published folder that was renamed to make it private was still served, with whatever was put there later.

**Found by.** A study of other systems' field reports, by a model.

**How it showed.** After `mv ~/Public ~/private-drafts; mkdir ~/Public`, readers got the old essay, a withdrawn text and a diary that was written into `~/private-drafts` afterwards. A folder that was deleted and built anew gave 404 for all 20 pages, although a follower had them. `doctor` passed. The unit's mounts were made by hand, and systemd itself was not run.

**Cause.** `BindReadOnlyPaths=` binds a directory and not its path. So do `BindPaths=` and a container's volumes, also for a single file.

**Fix.** Linux shows in `/proc/self/mountinfo` where each mount's source lies now. The router notes those of its start, which are the sandbox's. Whatever lies under one whose source has since moved or gone is away, until it is moved back or the router is restarted.
A symbolic link that the sandbox followed and the member has since changed leaves no trace in the router's view. So the status has the inode that the router sees, and `doctor` compares it with its own.

**Tried and failed.** Three other ways were considered and not built. Binding the whole home would let a broken router read it. Taking a top without links for lost catches a deletion, but no rename. Noting the mounts when a folder is published misses a rename that came before that.

**Cost.** A member who renames the source of a bind mount of their own, which the router had at its start, must restart the router too. Each request under such a mount reads the table of mounts.

**Test.** `folder.TestWhatTheMemberHasMovedAwayIsNotServedThroughABindMount`, `folder.TestAnotherFolderThatIsMountedInPlaceOfTheFirstIsServed` and `doctor.TestARouterThatSeesAnotherFolderThanItsMemberFails`.
