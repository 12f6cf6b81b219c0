# hiccups-move-traffic-to-a-narrow-friend

State: fixed. Rank 3. Harm: availability.

After a fast link's hiccups, all traffic went to a friend with 0.3 Mbit/s, and 300 kB took 11 s in place of 1. No release had this.

**Found by.** An independent test of the new speed work, by a model, on real routers.

**Cause.** Any steady friend shut a flapping link out, however narrow its line, as in [hiccups-darken-a-first-hop-site](hiccups-darken-a-first-hop-site.md).

**Fix.** That entry has it. The finder's script then gave 0.7 and 0.8 s, in one run.

**Cost.** As in that entry.

**Tried and failed.** With only the first of that entry's two changes, reading still took 10.4 s in one run. We did not trace why the second mended it, so that may have been chance.

**Test.** `node.TestAnOwnersOnlyPermittedFriendCarriesItsSiteThoughThatLinkFlaps` covers the rule, though with barred friends and not a narrow one.
