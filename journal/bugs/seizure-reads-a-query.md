# seizure-reads-a-query

State: fixed. Rank 2. Harm: exposure.

Whoever recorded a reader's first packet, and later seized the site's serving key, could read the request's query, where many sites put a token.

**Found by.** The project's own notes on an earlier release.

**Cause.** A plain GET travels in the hello, which has no forward secrecy. Only its header fields were checked for credentials.

**Fix.** A request with a query in its target or `Referer` waits for the handshake.

**Elsewhere.** [The link](seizure-reads-link-and-path.md) still travels in the hello.

**Cost.** One more round trip for such a request on a new connection, and so for a mirror's list. It was not measured.

**Test.** `hiding.TestCredentialsNeverTravelAsEarlyData`, which fails without the fix. Its example of a harmless request had a query, and now has none.
