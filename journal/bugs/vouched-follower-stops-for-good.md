# vouched-follower-stops-for-good

State: fixed. Rank 3. Harm: availability.

A second router that returned just after the first router had failed could refuse readers until that was back, although another second router had given it all files.

**Found by.** `holders.TestFollowersAgreeWheneverTheFirstHolderFails`, in a whole run of the checks. Its two likeliest moments then failed about once in 400 tries.

**Cause.** A message is first heard and then taken, and the holder may be stepped in between. Hearing that the other follower had lost the first holder vouched for this one. The step read the position before, and undid that. No further position came.

**Fix.** The step reads what was last heard.

**Elsewhere.** The model never steps amid a message. The step's other uses of a position are worked out anew each time, or only wait for a later one.

**Test.** `replica.TestAStepAmidAMessageEndsNoVouching`.
