# A takeover is a retry above the session

## Problem

In 0.4.0 a stream that missed its holder started a [stand-in](stand-ins.md) inside the session, compared the two byte streams and swapped their offsets. The session knew no HTTP, so the daemon
followed every connection with a parser of its own and lent the core two callbacks. Each case that the pair got wrong gained a rule, and six open bugs were of that kind. Four had one cause:
a stand-in could only repeat the same request under the same id, so a download had one chance, whatever had used that up.

One run of the history test under load (seed 404054) left a download silent for 136 s after both holders had been asked.

## Choice

A stream never changes holders. It offers three things that need no HTTP: it says when its holder is missing, it dials a stream that avoids given holders, and it says how long a missing holder deserves.
Package `web/fetch` wraps each dialled connection, follows it with the one parser, and swaps streams between two reads. [The rules](../docs/protocol/web.md#takeover) are in the manual.

| Question | Choice | Other options |
| --- | --- | --- |
| What does a stream carry? | A client's connection, with all its requests | The design said one request for each stream. A `POST` on a kept connection would then take two round trips where it takes one |
| Does the reader write messages anew? | No. It passes bytes as they are, and is raw from the first that are not HTTP/1 | Rewriting, as the HTTP proxy must, would change what programs see by SOCKS, and would need a timer for protocols that stop within a line |
| Where does it sit? | Around the connection that the router dials, so no way in can miss it | A call in each of the six ways in |
| How is a holder avoided? | The reader knows it by the mark in its reply, and resets before sending a byte | The same id, as before: one refused retry spent it, and kept connections needed a rule for the next id. A list of marks in the hello would make every hello longer |
| Does a mark change with the claim? | No longer | A retry after a retirement could not tell which holders had the request. A reader could already tell that its holder had stayed, since its streams go on |
| Who may be asked twice? | Folders, which say `Wick-Resumable` | Any answer with `Repr-Digest`: programs can send that too, and are promised each request once. An ETag: nginx makes it of time and size |
| Is `If-Match` sent? | No. The digests are compared | It would add only a second way to fail, for holders whose tags differ |
| Is every file checked against its digest? | Only one that came from several holders | A stale digest at one holder would then break downloads that are right |
| When does a retry start? | When the program has read all that its own holder sent | When the holder goes missing, as before. That spent a slow reader's one retry on outages which it never noticed, and needed [a rule for windows](bugs/takeover-resets-slow-reader.md) |
| Who breaks an answer that nobody can finish? | `web/fetch`, after 25 s, if another holder would take a new connection | Breaking whenever another holder answers at all: a follower that lacks the port would then cost a site its three minutes, and the client could ask nobody |

## Answers that state no length

The design took over only answers that state their length. That was not built. The manual promises a takeover for any request that is safe to repeat, the audit's downloads state no length and its check **takeover** demands that they finish,
and [a fixed bug](bugs/reader-header-spoils-takeover.md) was about just such answers.

A length adds no safety. The client gets exactly the second holder's whole answer, since every byte that it already has was compared. What a length shows is that catching up will end: without one, a download looks like a live feed that begins alike.
So an answer with no length must catch up within 25 s. In 0.4.0 it could take longer at over 1 KiB a second, and [a busy feed then hung](bugs/stop-leaves-busy-feed-hanging.md). A long download with no stated length is the price.

## What was left as it was

- **Two queues at the reader.** The design wanted one in place of `engine/admission.go` and `session/window.go`. They answer different signals. The window bounds hellos by one link, resuming ones too, and shrinks when those are answered late.
  Admission bounds new connections to all sites, and only while the processor is short. One queue would need both limits and both signals, so it would be no smaller, and the overload tests are tuned to each. It was judged by reading and not built.
- **The stored floor of early data.** No program acts on a hello alone, so it guards little today. The design for one round trip needs it, and removing a stored format for a few hours would gain nothing.
  When holders act on hellos again, a hello that raced may have reached a holder whose mark the reader never saw. A retry must then also avoid that one, for instance by naming the first stream's id.

## Wrong guesses

- Asking ten picks at the second Elsewhere, to find [a closed port](bugs/followers-delay-a-closed-port.md), first ignored the window: 1,000 streams at a busy holder had 343 hellos on their way, where 64 are allowed.
- "Wait while some holder says Elsewhere" would have held every reader of a stopped site for 25 s, since a stopping holder says so too. It got an outcome of its own.
- The pauses between tries first doubled to 8 s, and the last ran past the deadline: a search ended after 31.5 s.

## Measured

Each figure is from one run on four cores.

| Run | Result |
| --- | --- |
| The history test under load, seed 404054 | No breach in 5,941 requests and 26 faults. The longest silence of a download was 22.7 s. That of any request was 39.6 s, for a `POST`. The seed fixes the faults and not their timing, so this run need not have met the same case |
| The 25 fault scripts for connections, and the two other history tests | All passed. A UDP conversation moved after 26 s at most |
| The audit's plans `clients`, `return` and `followers` | No breach |
| The audit's plan `rough` | One breach of **holder**. The check judged the second holder at the answer's first byte, which the first had sent. It now judges each when it is asked |

Ten faults were planted, one at a time, and tests failed on nine. The tenth ended all streams at a newer claim, and the download of the test still finished, by a retry.

It is no smaller. The design expected 2,000 lines to go and 500 to come. The session lost 359 lines, and the daemon's connections 213. But `web/fetch` has about 1,500, of which 600 came from `access/relay` with the proxy's exchange.
With the holder's side and the parser, these packages grew by about 1,400 lines. The estimate counted no code for ranges, digests or pipelined requests, and assumed that each request would have a stream of its own.
