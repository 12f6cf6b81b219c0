# newcomer-is-dark-on-the-larger-side

State: fixed. Rank 2. Harm: availability.

While 9 of 22 routers were off, a new router could not publish, and said that most of the mesh was out of reach. No release had this by default.

**Found by.** An independent test of [dark sites](island-shows-its-owners.md), by a model.

**Cause.** A new router counted as being in an island once it lacked a third of the doors that its friends told of, where other routers need half.

**Fix.** A site is dark by default only while over half are missing, by either count.

**Test.** `node.TestANewcomerOnTheLargerSideIsServed` fails without the fix.
