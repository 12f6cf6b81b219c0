# first-word-get-resets-a-stream

State: open. Rank 3. Harm: availability.

Without `--raw`, a stream whose first word is `get` is reset if its program leaves a second connection unanswered.

**Found by.** An independent test of clients, by a model, with a drop box and with a key-value server that takes one visit at a time. The program gets the bytes, but its answer does not pass.

**Cause.** Such a line is a request in HTTP/0.9, whose answer has no head and could be a private page. So the router asks the program whether it speaks HTTP, and takes 3 s of silence for a busy web server.

**Tried and failed.** Nothing was built. If silence counted as no, a visitor could keep a web server busy and then get its private pages. Judging the first line alone is not enough, since a server may read further requests.

**What to try.** After a silence, pass the stream until its visitor names a private page. That would still reset a few sound streams, and later.

**Test.** `serve.TestAProgramThatTakesOneVisitAtATimeMayAnswerGet` is expected to fail.
