# status-page-of-another-host-name

State: fixed. Rank 1. Harm: exposure.

Apache's status page, with the machine's real name, was served to visitors when the site was a virtual host.

**Found by.** An independent test of privacy, by a model.

**Cause.** wick tried private pages only under the name `localhost`. A visitor sends the site's name, or any that it likes.

**Fix.** The pages are tried under the site's own names too. When a visitor asks for one of them, the answer is held back while that page is tried under the visitor's `Host`. A try that fails refuses the visitor. Only a find under the site's own names shuts everybody out, or a program that echoes a name would let one visitor close the site.

**Elsewhere.** The same check covers nginx and lighttpd. The router cannot read requests under TLS or HTTP/2, so there it tries only the site's own names, once a minute: see [private-page-under-tls](private-page-under-tls.md).

**Cost.** A request for such a path takes one or two more requests to the program.

**Test.** `program.TestAPrivatePageIsJudgedUnderTheVisitorsNameAndAtOnce` and `program.TestTheSitesOwnNameIsTriedBeforeItIsServed`, which both fail on the code before the fix. The finder's script passed with and without its trigger, in two runs of each.
