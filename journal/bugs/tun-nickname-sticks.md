# tun-nickname-sticks

State: fixed. Rank 2. Harm: availability.

Through `wick tun`, one lookup of a nickname broke logins and HTTP/2 for programs that used the site's link.

**Found by.** An independent test of the ways in, by a model.

**How it showed.** After `ping library.wick`, a redirect led from the link to the nickname, where the cookie did not apply.

**Cause.** Link and nickname had one address, so every later connection was treated as if it had been made by the nickname.

**Fix.** Each nickname gets an address of its own, drawn anew in each run from a range that holds no block.

**Tried and failed.** Judging each request by its `Host` cannot work for HTTP/2, whose fields are compressed.

**Elsewhere.** Two nicknames for one site now have two addresses, so each is looked for in its own TLS hellos.

**Cost.** A lookup of a nickname no longer gives the site's real address. A lookup of the link does.

**Test.** `tun.TestALookUpLetsProgramsReachAnUnlistedSiteByItsAddress` fails without the fix. It and `TestResolver` used to expect the real address for a nickname. The finder's script passed once with its trigger and once without.
