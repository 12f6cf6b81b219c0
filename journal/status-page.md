# The status page is a command, not a port of the router

**Gone.** The [home page](home-page.md) has replaced it.

The page names the member's blocks. As a port that is always open, every router would pay for a listener, a history and
a timer, and every one would have a door to its main secret. As `wick page` it exists only while somebody is looking,
and can also say that the router is down. The price is that its plots start when the command does; those who want
months of history have the metrics.

It is drawn on the server, SVG included, and reloads itself. With no script, the content security policy can forbid
everything but one style sheet. Host names are text and not links, because a click in a browser without the proxy
would hand the name to ordinary DNS.

Metrics are written by hand in the text format, since the client library costs about half a megabyte in each process
whether or not it is used. The test runs `promtool check metrics` where that is installed.
