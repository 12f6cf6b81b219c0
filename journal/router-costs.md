# Where one router's time goes

**Problem.** `bench/router` showed two large gaps: the cold start with 25,000 blocks (90 s with 2 legs, against 30 s) and transit (about 2 s/GB, against 1.2).
All figures are from a loaded machine, so they are shares of `perf` profiles, or pairs measured together.

## Cold start

| Change | Alone | Processor time a router, 2 legs |
| --- | --- | --- |
| At first: signatures 31%, X25519 19% | | 11.2 s |
| CIRCL's X25519 in Noise (4fec486) | A key and an exchange: 165 to 55 µs. Noise's own function derives a public key before each exchange | 8.3 s |
| Signatures in batches (51bad7b), with other changes of the same hour | 57 to 18 µs each | 6.0 s |

| Signature library | Alone | In a batch of 64 |
| --- | --- | --- |
| Go's own | 57 µs | no batches |
| ed25519consensus | not measured | 25 µs |
| curve25519-voi (chosen) | 34 µs | 18 µs |

Batches need the rule with the cofactor, so single checks use it too. A test crafts a signature that the two rules judge differently.

What was left is flat: signatures 21%, hash chains 16%, hiding 21%, the kernel 14%, garbage collection 8%, the store 8%. Later runs, on a still busier
machine and with more work in hiding, took 11 to 13 s. How much of that is due to each was not found out.

## Transit

| Tried | Result |
| --- | --- |
| Keep a payload's bookkeeping apart from its bytes (4ea1660) | Handling acknowledgements fell from 7.6% of the profile to 0.4%, but sending rose from 3.9 to 9.4%. The cache misses mostly moved |
| Reuse payload buffers in address order, for the prefetcher | 1.6 to 1.9 s/GB against 1.7 to 1.9: no gain that shows. Not kept |
| Move the alarm back when a deadline recedes by much | 191 to 179 wake-ups a second in a mesh of 100 routers, one run each. Kept |

AES-256-GCM alone is 0.5 to 0.6 s/GB, half the aim. Go's implementation does not use the processor's wide AES instructions, and we write no ciphers.

**Wrong guess.** An idle link at 17 kB/s looked like a leak. The mesh was still building tethers, so the benchmark now waits a minute. The 3 kB/s that
remain with 2 legs appeared when second legs got keepalives, and fit 100,000 of them crossing only 180 links.

## Libraries that work at every start

Go runs a package's initialisers whether or not it is used, and the router is the same program as the commands. These are the
bytes that an empty program allocates at its start for importing each library (`runtime.MemStats.TotalAlloc`).

| Library | kB | Verdict |
| --- | --- | --- |
| goldmark 1.8, with its extensions | 555 | Compiles about twenty regular expressions |
| gomarkdown | 208 | Not CommonMark |
| **goldmark 2.1** | 118 | Chosen: only a table of case foldings is left |
| **imagemeta 1.2** | 209, of which 92 stay | Kept. The way round it is a parser of our own for a dozen picture formats, or a second program |
