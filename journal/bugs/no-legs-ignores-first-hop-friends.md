# no-legs-ignores-first-hop-friends

State: fixed. Rank 3. Harm: exposure.

A site with `--legs 0` was carried by any friend, whatever `first_hop_friends` said.

**Found by.** An independent test of the fixes to routing, by a model.

**How it showed.** With the only allowed friend dead, 10 of 10 pages came by another.

**Cause.** Such a block names its router's own door as its herald, and every friend has a route to that.

**Fix.** While `first_hop_friends` is set, every block has two legs. One that had none signs a beacon with ordinary heralds when the setting is made, and names its own door again when that ends.

**Tried and failed.** Telling only the allowed friends of the door was rejected without a trial: a router says the same to all its friends, or its door would stand out.

**Elsewhere.** In a small mesh, or as a fallback, the router's own door can be a herald of a block with one leg. That ends with the same fix.

**Cost.** Such a site's pages take a longer way.

**Test.** `node.TestASiteWithFewLegsIsDownWithAllItsAllowedFriends`, which fails without the fix. The finder's script passed three runs of three, and once without its trigger.
