# page-behind-a-form-hangs

State: fixed. Rank 3. Harm: availability.

If one of a site's two routers died just after it had answered a small form, the connection's next page waited for minutes.

**Found by.** An independent record of requests under faults, by a model.

**Cause.** A request moves only once the upload before it is known to have been read, and the answer had outrun that acknowledgement.

**Fix.** The holder acknowledges ahead of its answer to any request that is not safe to repeat.

**Test.** `e2e.TestAPageOnAKeptConnectionComesSoonAfterItsHolderIsLost`.
