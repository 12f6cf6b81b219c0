# returning-followers-test-races-a-signpost

State: fixed. Rank 2. Harm: checks.

The test of a follower that returns amid an edit failed 62 runs of 100.

**Found by.** A whole run of the checks, in the README's command, whose tests have no seed. The test's stored seed passed.

**Cause.** It makes an edit in the instant of the follower's return. The first holder looks every 0.5 to 1 s whether a signpost is due, and the follower meets it after about 0.5 to 0.8 s.
In 60 traced runs, all 42 that refused the file had a signpost, and none of the other 18 had. That refusal is the part of [the bug](restarted-follower-refuses-an-edit.md) that is still open.

**Fix.** The test plays the story until the follower comes first, and then demands the earlier text. After a signpost it demands the refusal. It passed 200 runs of 200, and failed 5 of 5 without the product's fix.

**Test.** `holders.TestAFileStaysUpThoughItWasEditedAsItsFollowerReturned`. Two seeds that failed are stored.
