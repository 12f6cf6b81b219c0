# retired-router-keeps-deliveries

State: fixed. Rank 3. Harm: availability.

Files that a second router had called delivered stayed sealed there for good if it was retired before they were collected, unless it joined again.

**Found by.** The independent check's plan for inboxes, which left 89.

**Cause.** A retirement collects first, and goes ahead if that fails. Nothing moved a delivery afterwards. In that run the routers met, but 24 s passed until the new claim, which fits the 20 s for which the command dialled the second router. Heralds can lead a holder back to itself [for longer than that](../bytes-in-meetings.md). In 78 retirements in virtual time, after like restarts, many dials did so, but every command was done within 10 s. So that part is inferred.

**Fix.** A retired router sends what remains to the inbox as any sender would, still sealed and at the outbox's times. That also covers one that was off, and an inbox that was full. The command also dials for its whole three minutes while the routers are meeting. If the main link has been replaced, the retired router is shut out as it must be, and has to join again, as the command says.

**Test.** `e2e.TestARetiredSecondRouterSendsOnWhatRemains` and `inbox.TestAForwardedDeliveryCountsAsCollectedOnlyOnceAnotherRouterHasIt`.
