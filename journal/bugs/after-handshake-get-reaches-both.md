# after-handshake-get-reaches-both

State: fixed. Rank 1. Harm: wrong answer.

Two routers served a program with `--after-handshake`. When one was killed with a `GET` in hand, the other carried it out too.

**Found by.** An independent test of the web layer, by a model.

**Cause.** The flag only kept early data from the program. The reader never learnt of it, and took the request to the other holder.

**Fix.** A holder's reply says who may be asked again: any holder, another one, or nobody. A request that has been with a holder of the last kind is never repeated.

**Cost.** A new outcome on the wire. Such a site's answers are reset when their holder is lost.

**Tried and failed.** Nothing else.

**Test.** `fetch.TestNoSecondHolderGetsARequestThatItsServiceWantsOnce` and `daemon.TestAReaderLearnsWhoMayBeAskedAgain`.
