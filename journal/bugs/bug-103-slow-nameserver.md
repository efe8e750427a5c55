# Bug 103: with DNS names as addresses, one silent nameserver stopped every new connection

**Found by** an independent model, testing the operator's tools.

**How it showed.** With the first of two nameservers silent, other programs resolved a name in 5 s. A restarted gateway was not ready after 60 s, and `tenure status` said that no node answered.

**Cause.** The lookup ran under the timeouts of the TCP handshake, which are 1, 2 and 4 s. Each dial canceled it before the resolver asked the second nameserver.

**Fix.** The lookup has only the resolver's own timeouts, and concurrent dials share it. A dial that knows earlier addresses of the host waits 100 ms for it, and then uses those. An outdated address is safe by R23.
An administration command resolves all nodes of its file before its first call.

**Tests.** `TestLookupMayOutlastEveryDialTimeout` and `TestKnownAddressServesWhileLookupsHangOrFail`. Both fail with the lookup under the dial's timeout.
On real processes the script now has a healthy status, a ready gateway after 11 s, and 0 of 427 PUTs failing.

**Cost.** A name with several addresses is dialed at each in turn, and no longer at IPv4 and IPv6 in parallel.
