# minted-doors-hold-up-a-young-mesh

State: open. Rank 3. Harm: availability.

In a mesh that is under an hour old, one member who announces hundreds of relays that do not exist can keep readers waiting for nearly a minute, or make their pages fail, while the mesh is split.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** An earlier build lost 5 of 1,744 pages in the simulator, with these commands:

    wick-lab generate s300.json.gz --routers 300 --seed 11 --split --duration 100s --deadline 60s
    wick-lab hostile s300.json.gz --ideal --warmup 25s --public --misdeeds seize-fallbacks,none

At 9ba3d34 none failed, but the slowest 1% took 48.5 s and the slowest 54.1 s, of the 60 allowed. Smaller meshes lost no page either. This is their slowest, in seconds:

| Routers | Seed 11 | Without the minter | Seed 12 | Without the minter |
| --- | --- | --- | --- | --- |
| 40 | 2.8 | 4.1 | 10.2 | 5.0 |
| 80 | 31.0 | 5.1 | 15.6 | 6.9 |

**Cause.** In its first hour a router has no older doors to prefer, so it takes in every one. In a split, sites that have lost their heralds turn to the fallback heralds, which are the doors closest to their names. The minter has made those.
This is the slowest page, in seconds, with 80 routers and one thing changed in each row. The last two changes need to know which doors are minted, so they only locate the fault.

| Change | Seed 11 | 13 | 15 |
| --- | --- | --- | --- |
| None | 29.8 | 27.2 | 34.4 |
| The mesh does not split | 1.7 | 1.5 | 4.8 |
| Guards and entries are not drawn again when the mesh grows | 30.5 | 26.7 | 31.8 |
| Draws do not wait for the number of doors to settle | 32.9 | 6.5 | 30.7 |
| No minted door is drawn | 29.9 | 27.8 | 30.3 |
| No minted door is a fallback herald | 5.7 | 1.7 | 4.2 |

**Tried and failed.** The two changes above that a router could make do not help. An owner and its readers must choose the same fallback heralds without a word between them, and a young mesh gives them only addresses to go by, which cost nothing to make.
[A mature mesh is defended](../patient-minting.md) by the age of its doors.

**Test.** `hostile.TestMintedDoorsHoldUpNoReaderOfAYoungMesh` plays the 80 routers of seed 11. It is expected to fail, though other random draws may let it pass.
