# only-on-this-disk-exits-0

State: fixed. Rank 1. Harm: lost data.

For an owner of more than about 80 sites, every addition was "only on this disk", and an old disk could lose it.

**Found by.** A reading of the manual against the needs of an owner of 300 sites, by a model.

**Cause.** Each friend was to keep all items, in 128 pages. Two thirds of a site's 760 bytes were notice keys, for which no command waits, and they displaced decisions.

**Fix.** Decisions come before those keys, and friends share them out, so that each has one friend who goes on keeping it. Pages and their pace are as before, so friends with 0.7.0 do for this. See [the design](../any-difference-shuts.md).

**Elsewhere.** One friend alone has room for about 190 sites with a folder each, and beyond that the command still says so. It exits with 0 whenever it says that, since the change holds and is passed on.

**Cost.** A claim of 300 names now waits for their 50 pages, and took 28 s in place of 10 (one run each, on crowded cores). The sites answer meanwhile. Two later runs took 26 s, and friends already get different pages, so only a pace that follows the member's additions would be quicker. That would show each friend who has hundreds of sites. A first version waited so for any number, and 900 names took over 90 s. A backlog of over a minute is now told at once, and passed on. Such an owner's decisions may be at only one friend each, and return as each is up. Friends may lack its notice keys, which matter only if a later disk is put back after an earlier one.

**Test.** `e2e.TestFriendsKeepAllThatAnOwnerOf300SitesAdds` and `sealed.TestFriendsShareWhatIsTooMuchForOne`.
