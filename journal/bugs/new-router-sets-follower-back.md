# new-router-sets-follower-back

State: fixed. Rank 2. Harm: lost data.

After a lost laptop, inviting the second router again made it drop its later files for those of the member's backup, without a word. They stayed in its bin.

**Found by.** An independent test of the recipe for a lost laptop, by a model.

**Cause.** Two routers' numbers have no order. A mirror therefore only adds to its copy in that case, but a follower took everything.

**Fix.** A follower that has joined anew and meets another seal also only adds. If that is not enough, `holder join` fails and `status` says why, until the files are on the new router or the follower's member runs `wick confirm`.

**Elsewhere.** A follower took the new seal before it had told its old number, and a new first holder could then take that for a lost one of its own. It now says that its number is foreign.

**Cost.** One more command, also when the new router's files are the later ones. A follower that carries on without a new invitation, as when another follower takes the block over, still takes whatever that has.

**Test.** `holders.TestAFollowerThatANewRouterInvitesKeepsItsFilesUntilThatIsConfirmed`, and the finder's script, which passed once with its trigger and once without.
