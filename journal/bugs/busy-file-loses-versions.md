# busy-file-loses-versions

State: fixed. Rank 3. Harm: lost data.

If a file changed several times a day and a copy's disk was nearly full, the copy erased versions between the first and the last of them.

**Found by.** The fix of [full-disk-empties-the-bin](full-disk-empties-the-bin.md), of which it is the rest.

**Cause.** A disk cannot hold every version of a file that keeps changing.

**Fix.** The thinning is deleted. A full disk stops the copy, which says what would make room. A restore names a file as unsure for the time in which the copy lacked its version.

**Cost.** A file that keeps changing now fills the disk, and the copy then lacks the present version until a member makes room: [full-follower-waits-for-consent](full-follower-waits-for-consent.md). In the test, the copy keeps five of seven versions and never gets the last two. It never claimed to have those.

**Tried and failed.** Erasing only the versions that had followed another within a day still destroyed versions that the copy had reported as kept. Stopping was first rejected since as many versions are lost either way, which overlooked that difference. Three tests of thinning went with the code. A mirror's `--delete` was also made to spare the bin, but a site that fits its disk only once could then never be updated, so that flag still is its member's consent.

**Test.** `mirror.TestEveryVersionOfABusyFileIsKept`.
