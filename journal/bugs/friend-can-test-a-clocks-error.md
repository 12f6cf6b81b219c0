# friend-can-test-a-clocks-error

State: open. Rank 3. Harm: exposure.

If your clock is over 30 s wrong and your site's program shows it, a friend who has the link can check that the error is your router's.

**Found by.** A model, as the price of the fix for [wrong-time-sticks](wrong-time-sticks.md).

**Cause.** Routers whose witnesses are wrong must find out that their own clocks agree, and cannot tell their case from that of a lone wrong clock. So each tells its friends a remainder of its clock.
A right clock tells a decoy, so the remainder alone says little. It does confirm a guess.

**Fix.** None is known. [A private test of equality](../time-without-feedback.md) would confirm a guess too.

**Test.** `witness.TestAFriendCannotConfirmAGuessAtAWrongClock`, which is expected to fail.
