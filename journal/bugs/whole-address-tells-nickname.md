# whole-address-tells-nickname

State: fixed. Rank 3. Harm: exposure.

A program that put a whole address into its request's first line, by SOCKS or `CONNECT`, told the site the member's nickname for it.

**Found by.** An independent test of the web layer, by a model.

**How it showed.** nginx logged `GET http://nick.wick/absolute`. Python's `http.client` sends that form when it is given an address. 0.4.0 did the same.

**Cause.** Only fields were edited. The first line passed as it came, since a speaker of another protocol may wait before it ends one.

**Fix.** A first line is held once it has a method and the start of a web address. Its host is then edited like the `Host` field.

**Elsewhere.** A nickname in a path or a query still passes.

**Test.** `discreet.TestStreamsNameTheLinkAndKeepEveryOtherByte` fails without the fix.
