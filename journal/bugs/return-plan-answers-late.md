# return-plan-answers-late

State: not shown. Rank 2. Harm: availability.

In one run of the audit's plan `return`, a `GET` to a holder that was joined to its reader ended after 31.1 s, against the promised 30.

**Found by.** A run of all checks on a quiet machine, with the seed 90031523. It was 1 of 787 cases, from router 19 at 25.7 s. The routers ran for 39.8 s, and waited 0.8 s for a processor.

**Cause.** It is not traced, and it is not known whether 0.6.0 has it. The same plan had passed with the same product code in the run before.

**The try.** That run's record is lost. In another, every slow request crossed the link with a round trip of 1.2 s and 5% loss, which stalled for 6 s at a time beside two downloads. [Its repairs now get copies](../long-lossy-lines.md#repairs-on-a-full-path). That this was the cause is inferred, and the check is unchanged.

**It is not mended.** With those copies the plan passed three runs on cores of its own, and then failed on a quiet machine: 2 of 764 requests took 37.9 and 47.1 s. Both were for one site.
The links were mended at 24 s. Router 17, beside the lossy link, took the `GET` only 38 s after that, and its own small uploads arrived 39 s after it. Downloads of 6 MB or more crossed that link meanwhile. Whether its legs or the link itself held them up is not traced.
