# kept-connections-silent-for-54s

State: not shown. Rank 3. Harm: availability.

Under faults, two requests on connections that were already open got nothing for 54 s, and were then reset.

**Found by.** A check of a record of 9,078 requests on starved real routers, by a model, with the seed 480200. Both were for one site, began at the same moment, and reached no program. No other promise was broken.

**Cause.** It is not traced. In 0.6.0, a request on a kept connection waits up to 46 s after its holder restarts, which looks alike. Two other seeds on cores of their own had no breach in 8,777 requests.
