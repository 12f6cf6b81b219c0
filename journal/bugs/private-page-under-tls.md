# private-page-under-tls

State: open. Rank 2. Harm: exposure.

If a published web server speaks TLS or HTTP/2 itself, a private page that it shows under another host name is served. One under the site's own name can be served for a minute after it is switched on.

**Found by.** The fix of [status-page-of-another-host-name](status-page-of-another-host-name.md), of which it is the rest.

**Cause.** The router cannot read such requests, so it tries the private pages only under `localhost` and the site's own names, once a minute.

**Tried and failed.** Nothing yet. The router could refuse a TLS hello that names another host, but `Host` inside may still differ. Refusing TLS without `--insist` would close it.

**Test.** `program.TestAPrivatePageIsJudgedUnderTheVisitorsNameThroughTLS`, which is expected to fail.
