# search-domain-tells-the-provider

State: open. Rank 2. Harm: exposure.

With `wick tun`, a look-up that fails is tried again with your network's search domain behind it. The link then goes to the provider's name server if dnsmasq has no line for that domain, or if systemd-resolved got the domain after `wick tun` had started.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** With real dnsmasq and the manual's one line, a mock provider heard a mistyped link and a link that a program of IPv4 looked up. After `wick tun` had stopped, it heard every name. That was so in 3 runs of 3, and with 0.3.1.

**Cause.** The interface's name server knows such names, but a resolver in front of it passes on only the domains that it was given.

**Fix.** In part. systemd-resolved is given `wick` under each search domain too, which has not been run against the real one. Without it, the manual now has the interface's name server come first, where it sees every name. dnsmasq is only an addition, with a line for each search domain.

**Tried and failed.** The script takes the manual's first line alone, and still fails. dnsmasq has no pattern for the middle of a name, and `wick tun` has given up root by the time that a network changes. Answering every question with some address would end the retries while it runs, but an IPv4 address that leads nowhere would also be offered to programs that work now. That was not built.

**Test.** `tun.TestTheZonesCoverEachSearchDomain`. `tun.TestTheZonesThatAResolverWasToldCoverALaterNetwork` is expected to fail.
