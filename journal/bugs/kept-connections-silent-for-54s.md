# kept-connections-silent-for-54s

State: fixed. Rank 3. Harm: availability.

After a program's only router had restarted, a request on a connection that was already open got nothing for 25 to 54 s, and was then reset.

**Found by.** A check of a record of 9,078 requests on starved real routers, by a model, with the seed 480200. Another record then showed 16 such requests.

**Cause.** The reader sought another holder for 25 s, and avoided the restarted one, which might have had the request. The 54 s were not reproduced. They fit a holder that was away for 29 s.

**Fix.** A holder's mark shows a reader that it has restarted, and a request with no answer so far may then go to it. See [the entry on time lost outside the mesh](../outside-the-mesh.md).

**Test.** `e2e.TestAPageOnAKeptConnectionComesSoonAfterItsHolderIsLost`.
