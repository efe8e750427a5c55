# Bug 251: a host that dropped large packets to and from all others kept its shards

**Found by** an independent model, testing the core, in one run.

**How it showed.** One of three hosts dropped the packets over 1,400 bytes to and from both others. Writes with 1,500 bytes of user metadata through the other hosts' gateways waited 12.7 s in one of eleven runs,
until a flush happened to end the lease. With only the inbound packets dropped, they failed for all 30 s of the fault in both runs. It does not matter whether the host has the controller.

**Cause.** The fix of [bug 57](bug-57-link-that-drops-large-packets.md) needs a relay that reaches the owner with large packets, and there is none. Probes, renewals of the lease and most maps are small, so the server looked healthy.
Large requests never arrived, so they made no batch of the log large either.

**Fix.** Each metadata server sends a padded probe to the three backend servers of the first slot, once a second. Its breaker opens if two such rounds fail while small probes pass, and the padded probes of another member succeed.
The lease then expires, which moves the shards and the role, and the server cannot join until its probes pass. The same faults now cost 2.7 to 6.8 s in six runs.

**What failed.** The first fix padded one put of the log each second, and its reply, so that the lease itself needed large packets. That took only 2.2 to 4.6 s. An independent model then had two backend servers drop large packets:
every lease ended, and 998 of 1,000 small writes failed, all of which had succeeded before. Only a comparison with another member shows that giving up helps. With the second fix, that script has no failure.
The padding also used up a limited link to the backend: the fault suite's pause of a backend server during an overload failed in 3 of 4 runs.

| Option | Why it was not chosen |
|---|---|
| Gateways report an owner whose padded probes fail | Those probes also fail at an overloaded owner. The gateway on the faulty host reports all others, and a release needs large writes |
| Stop padding the log if nobody takes over within seconds | A new incarnation on the faulty host can wait that long for its admission, and would then get shards |

**Tests.** `TestHostThatDropsLargePacketsLosesItsShardsAndRole`, for each direction, with and without the controller. All six cases failed before the fix. `TestOwnersKeepTheirLeasesIfTheBackendDropsLargePackets` failed with the first fix. The simulator can now drop large messages.

**Left.** The gateway on that host serves nothing that needs a large packet, as if the host were cut off.

**Cost.** A new method in protocol 5. Each metadata server sends and receives 27 kB/s more, on three more connections.
