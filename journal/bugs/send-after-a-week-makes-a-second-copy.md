# send-after-a-week-makes-a-second-copy

State: open. Rank 3. Harm: wrong answer.

If your router delivers a file from the outbox and no command tells you so, sending it again over a week later makes a second copy.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** `Courier.Run` removes a delivered entry after seven days, whether or not the member has been told, and the entry is all that makes a repeat known.

**What to try.** Keep a keyed hash of the delivery until the member has been told. To keep the whole entry would leave the text and its inbox on the disk for good. No fix has been tried.

**Test.** `outbox.TestSendingAgainAfterAWeekMakesNoSecondCopy` is expected to fail. After six days, the same steps pass.
