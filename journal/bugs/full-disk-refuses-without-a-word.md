# full-disk-refuses-without-a-word

State: fixed. Rank 3. Harm: availability.

An inbox on a small disk refused a large file as full, while its status said nothing.

**Found by.** An independent test of clients and writers' tools, by a model, on real routers.

**Cause.** The status compared the free space only with the disk's reserve.

**Fix.** Once the disk has refused a file, the status says so until the largest would fit.

**Cost.** None. A restart forgets the refusal.

**Tried and failed.** Refusing every file unless the largest fits was weighed, but would shut inboxes that work.

**Test.** `inbox.TestTheMemberIsToldOfAFileThatTheDiskHasRefused`.
