# slow-clock-hastens-an-erasure

State: fixed. Rank 3. Harm: lost data.

If an erasure was ordered while a second router's date was days behind, its wait of seven days was shorter by as much once the date was right.

**Found by.** An independent check of a record against the promises, by a model, from reading.

**Cause.** The erasure was due at a time on the follower's own clock.

**Fix.** The wait counts from the latest of the follower's clock, the first holder's and the mesh's witnesses'. It ends by the earlier of the follower's and the witnesses'. So neither a thief nor a witness can shorten it. A follower that is a day or more behind refuses the order and says why, since it could not tell which versions the order covers. [Without witnesses](fast-clock-hastens-an-erasure.md) there is a further rule.

**Cost.** A wrong clock now delays or refuses an erasure.

**Tried and failed.** [The bin's rule for leaps](slow-clock-empties-the-bin.md) would end it too. But a router that was merely off would then keep a withdrawn text past the time that the command had named, which is far more common. It was not built.

**Test.** `mirror.TestALeapOfTheClockHastensNoErasure`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestAFollowerWhoseDateIsWrongTakesNoOrder`.
