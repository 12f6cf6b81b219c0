# unfinished-headers-fill-a-holder

State: fixed. Rank 2. Harm: crash or hang.

One reader's unfinished requests could take over a gigabyte of the memory of a folder's router.

**Found by.** An independent test of connections, by a model.

**How it showed.** A thousand requests of 58 kB, each with 9,000 empty fields and no end, took a router to between 655 and 1,061 MiB.

**Cause.** A header was bounded in bytes, but each parsed field takes far more memory than its text.

**Fix.** The router stops reading a header after 500 lines.

**Elsewhere.** The proxy, the holders' port and `--tell-reader header` use the same server.

**Cost.** A request with more fields is refused.

**Test.** `server.TestAHeaderIsBoundedInFieldsAndABodyIsNot`, which fails when the bound is left out. In one run of the finder's script the router reached 36 MiB, and one run without the trigger passed.
