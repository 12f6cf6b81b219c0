# send-after-a-week-makes-a-second-copy

State: fixed. Rank 3. Harm: wrong answer.

If your router delivered a file from the outbox and no command told you so, sending it again over a week later made a second copy.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** `Courier.Run` removed a delivered entry after seven days, whether or not the member had been told, and the entry was all that made a repeat known.

**Fix.** The entry gives way to a fingerprint: its nonce, and a hash of its ID and its inbox. `wick send` hashes its file under that nonce, and so knows the repeat. The fingerprint goes once the member has been told.

**Not chosen.** Keeping the whole entry would leave the file's name and the inbox's link on the disk for good. Counting a look at `wick outbox` as being told would not help a member who never looks.

**Cost.** A file of about 200 bytes for each such delivery. Whoever has the disk and the very file can confirm a guess of its inbox, which any way of knowing the repeat allows. `wick outbox --cancel` within the week leaves nothing.

**Test.** `outbox.TestSendingAgainAfterAWeekMakesNoSecondCopy`, which failed before, and `outbox.TestAFingerprintNamesNothingAndStandsForOneDeliveryUntilTheMemberIsTold`.
