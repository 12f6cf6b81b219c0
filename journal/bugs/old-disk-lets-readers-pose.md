# old-disk-lets-readers-pose

State: fixed. Rank 1. Harm: exposure.

A program was given `--tell-reader header`, and an earlier disk was put back. The port was served without the option, so a visitor could send `Wick-Reader: editor` and be believed.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** A port's grant did not depend on how it treats visitors, so changing that gave no notice, and the old disk took the sealed copy's later port for its own.

**Fix.** A change of `--tell-reader`, `--after-handshake` or the address from which visitors come ends the port's grant and makes another. The old disk closes its port, and gets the later one back paused.

**Cost.** Such a change gives a notice, and the command waits for a friend to store it. A change that 0.5.0 made has given none.

**Tried and failed.** Nothing.

**Test.** `e2e.TestAnOldDiskServesNoPortInAFormerManner`.
