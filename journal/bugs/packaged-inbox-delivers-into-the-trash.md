# packaged-inbox-delivers-into-the-trash

State: fixed. Rank 2. Harm: lost data.

Under the Debian package's service, an inbox whose folder had been moved to the trash and made anew went on delivering into the trash.

**Found by.** An independent test of the operator's tools, by a model. It was also seen under real systemd.

**Cause.** A bind mount follows its folder. Published folders asked whether theirs had been moved, and inboxes did not.

**Fix.** An inbox and a second router's spool ask too, and then refuse deliveries, which `status` reports. So does the check of a second router's copy. The manual's lines for the service now let it start without a folder.

**Cost.** One look at the table of mounts for each request, where there is a bind mount.

**Tried and failed.** Nothing.

**Test.** `inbox.TestNothingIsDeliveredThroughABindMountIntoAFolderThatWasMovedAway`.
