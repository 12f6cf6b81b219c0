# seizure-skips-reclaimed-block

State: fixed. Rank 1. Harm: exposure.

The recipe for a seizure left the seized router serving a block that the backup had as given up, and that the member had claimed again since.

**Found by.** An independent test of claims and links, by a model.

**How it showed.** `rekey --all --new-links` succeeded without naming the block, and the seized router kept the newest claim.

**Cause.** `--all` left out given-up blocks before it asked the mesh.

**Fix.** It now signs for them too, holds each with every port paused until the claim is saved, and gives it up again. Without `--new-links` it does so only if the mesh has a newer claim.

**Tried and failed.** Nothing.

**Elsewhere.** An old disk takes the same path. A second holder that was set up by hand is shut off by the new claim.

**Cost.** If the command is cut off, such a block stays held with its ports paused. It needs the keys of given-up blocks, or `block forget`.

**Test.** The script `seizure-later.txtar` of `internal/cli.TestScripts`, which fails without the fix. The finder's script passed with and without its trigger, in two runs of each.
