# Open bugs that have no test yet

Independent tests of the fixes to connections, commands and routing, by models, showed each of these on real routers at least twice. Each passed with its trigger left out.
The causes are from reading the code. Each still needs a fix, a Go test and a file of its own in [bugs](bugs).

## connect-succeeds-when-site-hangs-up

`wick connect` can exit 0 although the site's program hung up without taking the upload. The holder acknowledges bytes that it threw away. Counting those as unread made the finder's script pass, but missed an end that had been acknowledged before the program closed. Always withholding that acknowledgement made `session.TestAHolderLearnsOfALostReset` hang. Neither change was kept.

## renewed-old-disk-sets-follower-back

`wick renew` on an old disk makes the second router replace its later files with the old ones, without a warning. `State.part` gives the port a new notice, which `holders.New` takes for another folder.

## unlisting-on-old-disk-readmits-retired-holder

`claim --unlisted` on an old disk whose router is stopped brings back a holder that had been retired. This is new in 0.4.0. `claiming.unlist` signs without asking the mesh, and keeps the disk's holders.

## renew-hides-unpublishing-from-follower

After `wick renew`, a second router that was off serves a folder that has since been unpublished. This is new in 0.4.0. The follower listens for the notice from before the renewal, which is never given.

## disk-from-before-renew-misses-withdrawals

A disk from before `wick renew` serves what was taken back after it. This is new in 0.4.0. The same.

## one-leg-leaves-by-forbidden-friend

With `--legs 1`, pages can come back through the owner and leave by a friend who is not in `first_hop_friends`. `Owner.firstHop` starts a leg at a friend who is not feasible, and the handicap looks only at guards.

## guard-sends-pages-back-through-owner

So they can with the default two legs, when the guard's best route leads through the owner. Nothing asks where a guard's routes lead.

## no-legs-ignores-first-hop-friends

A site with `--legs 0` is carried by any friend, whatever `first_hop_friends` says. Its herald is the router's own door, which every friend hears of.

## unlisting-on-hand-holder-shuts-off-first

`claim --unlisted` on a holder that was set up from a backup shuts off the first holder, and says the opposite. This is new in 0.4.0. `claiming.unlist` also signs for a copied claim.

## old-disk-undoes-allow

`wick allow` on an old disk can be undone when the router starts, so the file is held back again. Nothing confirms the agreement's grant.

## reader-header-spoils-takeover

With `--tell-reader header` and two holders, a download without a stated length is reset when its holder pauses. The holders divide one answer into different chunks, so the answers differ.

## one-leg-keeps-lossy-allowed-friend

With `--legs 1` and `first_hop_friends`, a site stays on a link that loses most of its packets. `Switch.choose` takes the first allowed friend that is up.

## capped-owner-keeps-smaller-part

Past its monthly cap, a router that joins two parts of the mesh can serve only the smaller, while `status` says "reachable". `cutOffFriends` leaves a part only if it has under half the doors of the best.
