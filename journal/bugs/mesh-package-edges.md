# mesh-package-edges

State: fixed. Rank 2. Harm: availability.

In package `mesh`, a program that paused lost most of its waiting visitors, a half-close after a write deadline was lost, and an error of `Listen` could hold a secret link.

**Found by.** An independent test of connectors, by a model.

**How it showed.** A pause of 4 s reset 170 of 300 visitors. A second `CloseWrite` returned nil and sent no end. An error began with the whole link.

**Cause.** The queue held 128 visitors. The end counted as sent before it was written. One error was built without hiding the link.

**Fix.** Visitors wait for as long as they stay, since the router's pool bounds them. A half-close lifts the deadline, and one that fails stays failed. The error hides the link.

**Tried and failed.** Nothing.

**Elsewhere.** Visitors who wait at a listener that closes go on to another holder.

**Cost.** None.

**Test.** `daemon.TestVisitorsWaitForAProgramThatHasPaused`, `control.TestAHalfCloseIgnoresTheWriteDeadline`, `control.TestAFailedHalfCloseFailsAgain` and `mesh.TestAnErrorOfListenHoldsNoLink`, which all fail without the fixes. The finder's script passed in two runs, and in one with its trigger left out.
