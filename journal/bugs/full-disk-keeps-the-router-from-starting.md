# full-disk-keeps-the-router-from-starting

State: fixed. Rank 2. Harm: availability.

A router did not start on a disk that had no room for its control socket.

**Found by.** An independent test of disk faults, by a model.

**Cause.** The socket is a new file at each start, and a failure to make it ended the router.

**Fix.** The router starts without it, and tries again each second. It finds commands' changes by itself meanwhile.

**Cost.** Until there is room, commands say that they cannot reach the router.

**Test.** `control.TestASocketForWhichTheDiskHasNoRoomIsMadeOnceItHas`.
