# guard-sends-pages-back-through-owner

State: open. Rank 2. Harm: exposure.

`first_hop_friends` binds the stretch that starts at your router. Beyond your guard, pages travel like anybody's traffic, so those for some readers can cross your router again and leave by a friend who is not allowed.

**Found by.** An independent test of the fixes to routing, by a model.

**How it showed.** The allowed friend lost her only other link. The site went on after a second or two, and every page came back from her and went out by the other friend.

**Cause.** Nothing asked whether an allowed friend's own routes led back through the owner.

**Fix.** In part: the case in which most pages do so. The router [makes way for such a friend, or leaves her](../allowed-friends.md#friends-whose-routes-lead-back). With no other allowed friend the site is down, and `status` and `doctor` say why.
What is left is the guard's routes to under half of the doors, and the pages that pass in the moment before the router notices.

**Tried and failed.** An owner cannot refuse the rest. It does not know which forwarded flows are its own site's, and to treat them otherwise would mark it. A guard's flows can also reach that friend without crossing the owner.

A lasting handicap of 256 for every router with the setting was built, and taken out again. In the test below, pages came back for none of 22 readers, against 6.
But when the allowed friend lost her other link, 1.4 MB left by the other friend in one case of three, against under 50 KiB. With the setting at 20 of 30 routers, pages took 0.83 to 1.09 s, against 0.65 s.
Above all, the metrics would always show the distrusted friend that this router has the setting, and so probably a site, while a page that comes back looks like anybody's.

A guard that sends no answer back by the friend from whom its guest's leg comes was built too, and taken out again. Pages came back for 3 of the 22 readers, and for 2 if the guard also used friends that are not feasible.
With the guard one hop beyond the allowed friend, 5 still did. Routers further on choose the rest of the way, and to tell them what to avoid would name the owner.

**Cost.** A site whose allowed friends reach under half of the mesh without its owner is down for all readers, those behind them included. The verdict can be wrong where many routers give handicaps: of 120 restricted routers in four random meshes, one lost its site so.

**Test.** `node.TestASiteIsDownWhileItsAllowedFriendHasNoOtherWay` and `node.TestPagesDoNotComeBackFromAnAllowedFriendWhoseOtherWayIsSlow` fail without the fix. `node.TestTwoFriendsWhoAllowOnlyEachOtherBothServe` failed with its first form. The finder's script passed three runs of three, and once without its trigger.
`node.TestNoPageComesBackFromAGuardThatHasOtherWaysToMostDoors` shows what is left, and is expected to fail.
