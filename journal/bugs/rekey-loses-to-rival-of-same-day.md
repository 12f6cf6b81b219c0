# rekey-loses-to-rival-of-same-day

State: open. Rank 2. Harm: wrong answer.

If two routers take one block over on the same day and neither has seen the other's claim, the earlier may win. A rekey can also lose to unseen claims if its clock is behind, or if there were 16 that day. The loser says that it is superseded, and a further rekey wins.

**Found by.** A reading of the code and the documents, by a model.

**How it showed.** Both heirs sign the same version, and the hash decides.

**Cause.** A version has the day and a fixed step, because a finer clock would identify the machine.

**Fix.** Only for [an unseen unlisting](unseen-unlisting-beats-rekey.md). The rest has none within the design: two routers that cannot talk, and whose claims show no more than the day, have nothing by which the later could rank higher.

**Tried and failed.** Nothing was built. The hour in the version would narrow the window without closing it, and would show each owner's hours for good. It would also [link the blocks of one rekey](rekeys-link-their-blocks.md) more closely. A router cannot sign again by itself, since its keys are elsewhere. A spare claim that was signed ahead, for the later heir to bring out, would lie on a seized router too.

**Elsewhere.** `--new-links` ends the other's links even if its claim wins, so an honest rival stops.

**Cost.** None.

**Test.** `home.TestTheLaterOfTwoHeirsWins` is expected to fail.
