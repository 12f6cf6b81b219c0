# new-address-stalls-chromium

State: open. Rank 3. Harm: availability.

On macOS and Windows, and in a packaged Chromium such as Flatpak's, all new requests wait for 2 s when one of your computer's addresses comes or goes. Firefox has no such pause.

**Found by.** An independent test with other people's programs, by a model.

**Cause.** Chromium pauses so for every proxy script, and only a script gets it past six requests at a time.

**Mended on Linux.** wick has the kernel tell Chromium of no further change, once the machine is online. That needs Linux 5.6, and a Chromium that is wick's own child and may be inspected by it. No real Flatpak or Snap was tried.

**Tried and failed.** A fixed proxy has no pause, but a program's page with 50 pictures then takes ten round trips in place of two. See [the entry on time lost outside the mesh](../outside-the-mesh.md#chromiums-pause).

**Test.** `browser.TestNoRequestWaitsInAChromiumBehindALauncher` is expected to fail. `browser.TestNoRequestWaitsAfterAChangeOfAddress` covers the mended part.
