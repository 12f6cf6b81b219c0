# rekey-repeats-a-get

State: fixed. Rank 3. Harm: wrong answer.

When a site's router signed a newer claim, a GET that had just arrived could reach its program twice, and connections that had just begun failed.

**Found by.** An independent check of a record of requests, by a model.

**How it showed.** Over 40 rekeys under load, 17 and 29 requests came twice, and 258 and 119 got 502.

**Cause.** The holder reset each visitor that had not finished its handshake. It noted the stream as served only if the program had read it by then, but left the request for the program to read.

**Fix.** Such a visitor's bytes are dropped, and it is sent Elsewhere, so its reader starts again. If the reader hears of the claim first, the holder knows it by its proof and repeats that. Any stream that ends with bytes for its program now counts as served.

**Tried and failed.** Sending Elsewhere alone left 165 failures in 3,058 requests, since the claim often overtook it.

**Elsewhere.** A folder's front page that was served from the hello alone is still reset, if the claim comes within that round trip.

**Test.** `session.TestAVisitThatHasOnlyBegunOutlastsANewerClaimAndArrivesOnce` fails without the fix. The finder's script then had 2,747 pages, none twice and none failed.
