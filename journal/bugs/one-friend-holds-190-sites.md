# one-friend-holds-190-sites

State: fixed. Rank 2. Harm: lost data.

With a single friend, what an owner of over about 190 sites added was only on their own disk, and the command said so but exited with 0.

**Found by.** The model that fixed [only-on-this-disk-exits-0](only-on-this-disk-exits-0.md), by reading that fix.

**Cause.** A friend keeps 128 sealed pages, and three of four were short.

**Fix.** An only friend gets none but long pages, which hold 100 kB: about 400 sites with a folder each, or 300 with 480 ports. Friends with 0.7.0 keep those too.
If all friends together have no room, a command that adds something exits with 3, since no wait will mend that. It still exits with 0 where the router passes the addition on by itself, since scripts set a router up before it runs.

**Tried and failed.** At first the pages became short again with a second friend. A model that checked the change showed that 186 of 600 confirmed decisions were then at no friend, if the new one was not up.
So a friend whose last four pages were long goes on getting long ones. A router sees that in the pages which it fetches, and stores nothing.

**Weighed.** Shorter items would have come to about 145 bytes a site, which leaves no room for further ports or readers. Long pages for all friends would have cost every router what this costs a few.

**Cost.** A router with one friend sends it 160 more bytes a second, by arithmetic, and fetches 128 kB in place of 70 at a start. Most members begin with one friend, who then keeps long pages, but gets only its share of them. That friend can tell that it is the only one, where the pages' pace showed that it is the only one up.

**Test.** `e2e.TestAnOnlyFriendKeepsAllThatAnOwnerOf300SitesAdds`, `e2e.TestAnAdditionThatFriendsHaveNoRoomForIsNoSuccess` and `sealed.TestAnOnlyFriendKeeps300SitesWith480Ports`.
