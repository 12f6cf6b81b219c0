# rekeys-link-their-blocks

State: open. Rank 2. Harm: exposure.

A member who watches new claims arrive can see which blocks are rekeyed together, as by `wick rekey --all`, and guess that they share an owner. Unless a seizure leaves you no time, rekey such blocks on different days.

**Found by.** A reading of the code and the documents, by a model.

**How it showed.** Claims that were signed together arrived together, and had the same generation for as long as they stood.

**Cause.** A claim must beat unseen earlier ones, so its version told its day. And it must reach every router at once, to shut the old holder out.

**Fix.** In part. Each block now [counts time from a secret start](../claims-by-the-clock.md), so a claim no longer says when it was signed. Only a member who was watching at the time can pair them. The help of `rekey`, the guide to keys and the threat model say so.

**Tried and failed.** Holding each further claim back by 1 to 24 hours was built, and taken out again. On three real routers, `wick rekey --all` for two sites then ended with "not yet saved", and the router that it was to shut out went on serving the second.
That trades this leak for wrong answers from a thief. Other routers cannot give cover, since only a site's owner can sign its claim. A few minutes between them would still link them if few members rekey that day, and days between them would leave a lost site down, or a thief serving, for those days.

**Weighed later.** A review proposed to shut the old holder out at once by a notice that only the site's readers can derive, and to post each new claim hours later. That was not built.
A thief heeds no notice, so each reader must, and those with 0.7.0 do not: the thief would serve them for those hours, as in the failed attempt. It would also keep all sites but one down for hours, and their claims unsaved.

**Elsewhere.** The notices that go with the claims arrive at the same moment. Claims that an earlier release signed show their day until they are replaced.

**Cost.** See the entry on the clock.

**Test.** `home.TestTheClaimsOfOneRekeyDoNotShowItsTime` fails without the fix. `node.TestBlocksThatAreRekeyedTogetherDoNotArriveTogether` is expected to fail. No leak study plays it.
