# search-domain-tells-the-provider

State: fixed. Rank 2. Harm: exposure.

With `wick tun`, a look-up that fails is tried again with your network's search domain behind it. The link then went to the provider's name server if systemd-resolved had got that domain after `wick tun` had started.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** With real dnsmasq and the manual's one line, a mock provider heard a mistyped link and a link that a program of IPv4 looked up. After `wick tun` had stopped, it heard every name. That was so in 3 runs of 3, and with 0.3.1.

**Cause.** The interface's name server knows such names, but a resolver in front of it passes on only the domains that it was given.

**Fix.** systemd-resolved is given `wick` under each search domain. A second process of `wick tun` stays root, reads the search domains five times a second, and tells it again when they change. Without systemd-resolved, the manual has the interface's name server come first, where it sees every name. A dnsmasq that is set up by hand still needs a line for each search domain, which is a stated limit.

**Tried and failed.** A dispatcher hook was not built: it would cover only the package, and only one network manager. dnsmasq has no pattern for the middle of a name. Answering every question with some address would end the retries, but an IPv4 address that leads nowhere would also be offered to programs that work now.

**Test.** `tun.TestTheZonesCoverEachSearchDomain` and `tun.TestTheZonesThatAResolverWasToldCoverALaterNetwork`. The second process was run once against a mock of `resolvectl`, and never against the real systemd-resolved.
