# One result on any number of cores, with every state checked for loops

**Problem.** The simulator has to run 9,000 real nodes in minutes, repeat from a seed, and find a loop that lasts a microsecond. The
first needs many cores, and the other two seem to need one queue of events.

| Option | Verdict |
| --- | --- |
| One queue on one core | Not built. `lanternwick-steady` takes about 1,300 CPU-s even with a sample, so 20 minutes |
| Optimistic runs with rollback | Not built. A node cannot be copied |
| Windows as long as the shortest link | Not built. That is 1.1 ms, so 330,000 barriers |
| Merge routers along short links, and use the shortest link that is left | Chosen |

A router sees its events ordered by time, poster and the poster's count, and none of these depends on the split into shards. A test compares
whole journals from one core and from four. The barriers are the weakness: on a machine with five times more work than cores, a run got
1.6 of the 8 cores that it asked for.

**Loops.** Routers log their changes of next hops, and the logs are replayed in order of time, block by block in parallel. Heights that
every edge must descend make most changes cost nothing. Logging and replaying were 15% of a run.

The first plan counted an edge only if the next hop would admit that very open. That proves nothing: each admitted hop has a strictly
better rank, so no routing bug could show a cycle. The check now ignores ranks, and drops an edge only when the next hop refuses the
friend altogether. A planted fault that answers its own retractions makes it fail.

**Wrong guesses.** Signatures were expected to be the cost, and one shared cache removed them. What remains is flat: hashing tokens 13%,
the rest cache misses in routing and flows. In an early run of the split, hashing was 59%, nearly all of it to send metrics far above the
one proved. That run predates the present waits in route repair, and the effect did not come back.

Probing every followed block after a lone failure was fine for a sample, and would have been 825,000 fetches for the whole table. Probes and
the loop check now cover a bounded share.
