# earlier-sealed-versions-need-the-key

State: not shown. Rank 3. Harm: exposure.

Versions that release 0.7.0 has sealed are erased only by the path `/`, or by a command that has the site's key.

**Found by.** The model that fixed [repeated-erasure-misses-some-versions](repeated-erasure-misses-some-versions.md), by reading that fix. It is most likely real, but nobody has tried to show it, and the project has no test of it.

**Cause.** They have no label that says whose they are.
