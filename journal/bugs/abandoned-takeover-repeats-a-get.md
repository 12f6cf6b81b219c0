# abandoned-takeover-repeats-a-get

State: fixed. Rank 2. Harm: wrong answer.

On overloaded links, a `GET` could reach one holder's program twice, after the site's other holder had failed.

**Found by.** One run of the audit's plan `rough`, with the seed 4410982, in 1 of 9,190 cases. The other holder was killed between the two arrivals.

**Cause.** A reader that gives up a try before its reply leaves a stream behind, which only resets it. The holder heard that, and forgot that its program had read the request. The reader had not learnt which holder it was, so its next try could go there too.
This was found by reading, and is shown in virtual time. The record cannot prove that the run met this very cause.

**Fix.** A holder remembers each takeover whose request its program has read, whether or not it hears from the reader.

**Cost.** Such a second try is refused.

**Test.** `session.TestAHolderRemembersATakeoverThatWasGivenUpBeforeItsReply`.
