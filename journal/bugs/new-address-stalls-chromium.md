# new-address-stalls-chromium

State: open. Rank 3. Harm: availability.

When one of your computer's addresses comes or goes, Chromium holds all new requests for 2 s. Firefox does not.

**Found by.** An independent test with other people's programs, by a model.

**Cause.** Chromium pauses so for every proxy script, and only a script gets it past six requests at a time.

**Tried and failed.** A fixed proxy has no pause, but a program's page with 50 pictures then takes ten round trips in place of two. See [the entry on time lost outside the mesh](../outside-the-mesh.md).

**Test.** `browser.TestNoRequestWaitsAfterAChangeOfAddress` is expected to fail.
