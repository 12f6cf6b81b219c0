# pipelined-post-runs-behind-a-close

State: fixed. Rank 1. Harm: wrong answer.

If the first of two pipelined uploads had a line like `GET OUT!`, its answer said that the connection would close, yet the second was carried out. A client that sent it again had it carried out twice.

**Found by.** An independent test of clients, by a model.

**Cause.** A body that quoted a request ended its visit, but later requests were held back only once the program had answered on that connection.

**Fix.** Only a body that quotes a request for a private page ends its visit. A request behind it waits for the earlier answers, and is then not passed on. Behind any other quote, a path with a private page's name passes if a stranger finds no such page.

**Cost.** A stream of saved requests can wait 30 s at a program that has never answered anything. A web server whose very first answer takes that long is taken for such a program, and its visitor is reset.

**Tried and failed.** Waiting without a limit would hang such a stream.

**Test.** `serve.TestNoPipelinedRequestIsCarriedOutBehindAClose` and `serve.TestAProgramThatNeverAnswersGetsAWholeLogOfRequests`.
