# Bug 57: a link that dropped only large packets stopped keys

**Found by** an independent model, testing the core.

**How it showed.** With packets over 1,400 bytes dropped between two hosts, keys failed through both hosts' gateways for the whole fault. The same link cut completely cost under a second.

**Cause.** A relay was sought only for a silent peer. Probes are small and have their own connection, so they passed, while each other connection stalled at its first large packet.

**Fix.** A lane on which no call ends for a second, or a failed call, starts probes of 9,000 bytes in each direction. After two have failed, the same probe is sent through relays, and the first that answers carries the calls.
Only a padded probe's direct answer ends that. The peer stays responsive until a relay has answered, so a peer that is merely overloaded is not avoided.

| Option | Why it was not chosen |
|---|---|
| Count the connections that `TCP_USER_TIMEOUT` closes | If only the replies are lost, that happens at the other end, and the caller learns nothing for seconds |
| Pad every probe | It would stall the connection that detects failures, and small replies would still count as signs of life |

**What a tester found afterwards.** The first fix did not try the backend servers as relays, so with the other roles on two hosts all writes still stopped. Both searches now share one function, and that outage is 4.1 s.

With TLS, a restarted gateway could not even finish a handshake, so the peer was silent, and small probes chose a relay on the gateway's own machine, behind the same link. That kept one owner's keys down in 7 of 10 trials.
Two failed relayed calls now make the probes through relays padded, for up to 3 s without an answer. `TestRelayThatCarriesOnlyProbesIsReplaced` failed before that, and five trials on real processes passed.

**Test.** `TestLinkThatDropsLargePacketsIsAvoidedUntilItHeals`, for requests and for replies, through a proxy. Both failed before the fix. The script passes on real processes.

**Left.** Calls to and between backend servers have no relay. The other two replicas answer them.

**Cost.** A new method in protocol 4, and one probe of 9,000 bytes a second to a peer with a stalled lane.
