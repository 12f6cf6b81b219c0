# capped-owner-keeps-cut-off-guard

State: open. Rank 2. Harm: availability.

If a router is past its monthly cap and is the only link between two parts of the mesh, its sites answer in the larger part only. `status` and `doctor` say so.

**Found by.** An independent test of routing, by a model.

**How it showed.** With two equal parts, one got no page for 120 s, and `status` called the site reachable. That part still gets none.

**Cause.** A capped router carries nothing between its friends, and a site has one guard.

**Fix.** In part. The guard [keeps to the largest part](../allowed-friends.md#past-the-cap). While any friend is apart, `status` calls the router's sites partly unreachable, and `doctor` names that friend.

**Tried and failed.** To answer in both parts, the owner needs a guard in each, or must carry its guard's traffic across. A single friend could then name the owner: it uses up the cap, poses as a part by offering only its own door,
and sees which sites still answer it. Lifting the cap would break the promise of the cap. A guard in each part was built as a trial. The site then answered in both parts of the test's mesh, which is that very leak, and in two of three other meshes the larger part lost its pages.

Only the capped router joins the two parts, and it may carry nobody else's traffic. So a site that answers in both parts is its own, or has a holder in each. Whoever reads from both parts, or is a part, learns that without seeing a single packet.
To hide it, the router must carry others' sites across as well as its own, without end. So the cap, the owner's hiding and an answer in both parts cannot all be kept, and the last is the one that a member can see failing and mend.

**Test.** `node.TestACappedOwnerServesBothPartsOfASplitMesh`, which is expected to fail. So does the finder's script.
