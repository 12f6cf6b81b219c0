# minted-doors-hold-up-a-young-mesh

State: open. Rank 3. Harm: availability.

In a mesh that is under an hour old, one member who announces hundreds of relays that do not exist can keep readers waiting for nearly a minute, or make their pages fail.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** An earlier build lost 5 of 1,744 pages in the simulator, with these commands:

    wick-lab generate s300.json.gz --routers 300 --seed 11 --split --duration 100s --deadline 60s
    wick-lab hostile s300.json.gz --ideal --warmup 25s --public --misdeeds seize-fallbacks,none

At 9ba3d34 none failed, but the slowest 1% took 48.5 s and the slowest 54.1 s, of the 60 allowed. Smaller meshes lost no page either. This is their slowest, in seconds:

| Routers | Seed 11 | Without the minter | Seed 12 | Without the minter |
| --- | --- | --- | --- | --- |
| 40 | 2.8 | 4.1 | 10.2 | 5.0 |
| 80 | 31.0 | 5.1 | 15.6 | 6.9 |

**Cause.** In its first hour a router has no older doors to prefer, so it takes in every one. The slow pages were not traced further.

**Tried and failed.** No fix was tried. [A mature mesh is defended](../patient-minting.md) by the age of its doors.

**Test.** `hostile.TestMintedDoorsHoldUpNoReaderOfAYoungMesh` plays the 80 routers of seed 11. It is expected to fail, though other random draws may let it pass.
