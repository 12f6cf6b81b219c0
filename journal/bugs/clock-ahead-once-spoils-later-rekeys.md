# clock-ahead-once-spoils-later-rekeys

State: fixed. Rank 3. Harm: wrong answer.

After one claim had been signed with the clock far ahead, a rekey with a right clock lost to unseen claims of earlier days, until the wrong date had come.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** One rekey was a year ahead. An heir rekeyed on the next two days. On the ninth day another heir, whose friend had missed those, was superseded.

**Cause.** A claim had to beat the wrong one, so it counted on from that and left the clock out.

**Fix.** A clock that is over a day behind the newest claim is moved on by whole laps of 256 days. Right clocks take the same number of laps, and so still order their claims.

**Tried and failed.** Nothing.

**Elsewhere.** Once in each 256 days until the wrong date, the number of laps falls by one. A rekey after that day loses to an unseen one before it, which stays open [with the other effects of a wrong clock](wrong-witnesses-misorder-rekeys.md).

**Cost.** A claim from a clock that really is over a day behind the newest one lands up to 256 days ahead, and beats later rekeys that have not seen it.

**Test.** `home.TestRightClocksOrderTheClaimsAfterOneFromAClockThatWasAhead` fails without the fix. The finder's script failed in 2 of 2 runs before the fix, and passed after it, once with its trigger and once without.
