# download-fell-silent-under-faults

State: not shown. Rank 3. Harm: availability.

On a starved machine, one download fell silent for 33 s while routers and links kept failing.

**Found by.** A fault script with 42 faults and seed 793070, whose routers waited longer than they ran. It was one of 5,857 requests.

**Cause.** It is not known.

**The try.** It has not been played again with cores to spare.
