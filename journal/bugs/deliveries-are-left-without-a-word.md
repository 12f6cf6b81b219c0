# deliveries-are-left-without-a-word

State: fixed. Rank 2. Harm: lost data.

Delivered files stayed sealed on a second router with no word of them, after a takeover, a closing, a restore or a recovery.

**Found by.** An independent test of the writer's features, by a model.

**How it showed.** A file went to the second router while the first was off. Then came one of `rekey` on the second router, `unpublish` on the first, `restore` and `rekey` on a third, or `inbox` there with the recovered key. No command and no `status` mentioned the file.
After the takeover, nothing on that router could open it. Retiring a second router with a damaged delivery said that nothing remained.

**Cause.** Only a rekey on the router that had invited the follower collected first, and only followers were collected from.

**Fix.** An inbox also collects what lies sealed in its own folder, and a takeover names the command for that. Closing collects first. A router that cannot know the earlier followers says that deliveries may remain. Damaged ones are counted aloud.

**Test.** These fail without the fix: `e2e.TestASecondRouterThatTakesAnInboxOverOpensWhatItHasKept`, `e2e.TestClosingAnInboxCollectsFirstOrSaysWhatMayRemain`, `e2e.TestARestoredInboxTellsOfItsOldSecondRouter` and `e2e.TestARecoveredInboxTellsOfItsOldSecondRouter`.
