# firefox-saves-the-error-as-the-file

State: fixed. Rank 1. Harm: wrong answer.

When a download was retried in Firefox while its site was off, the part that had come was lost, and wick's error message was saved as the whole file.

**Found by.** An independent test with real browsers, by a model.

**Cause.** Firefox takes any answer to a retry for the file, whatever its status. wick answered in the site's place although no page was being shown.

**Fix.** Each page that wick gives in a site's place says so in `Proxy-Status`. For a `GET` that opens no page, the gate of `wick browse` passes none of them on. It writes a status line and resets the connection. The line is there because browsers repeat a request that has got no byte, and each try at a site that is off takes 45 s.

**Tried and failed.** Nothing else was built. Breaking every answer with a status of 500 or more needs no mark, but would hide a site's own failures from its scripts.

**Elsewhere.** The same rule covers a folder's 503, the holder's refusals, an address outside the mesh, a nickname, and a router that has stopped. Other programs still get the proxy's status and message, as from any HTTP proxy, so `curl` needs `--fail`.

**Cost.** A page's script sees a network error in the place of wick's 502 or 504.

**Test.** `browser.TestNoPageOfWicksOwnPassesForASitesFile`. In real Firefox, a part of 3.9 MB was still there after two retries, in one run.
