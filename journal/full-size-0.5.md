# The release at full size

## The question for many machines

What are the waits of the release itself among 9,000 real routers? The [last runs](what-the-tail-is.md#at-full-size-again) were of an earlier commit, lost three machines' records, and used better machines than 0.4.0's did.
One machine holds 600 routers, whose paths are shorter and whose busiest owner has a fifteenth of the readers. The steady workload's tail depends on the draw of that owner's leg, so it is played three times, and the split and the big owner once each.
