# Bug 56: a controller that accepted no calls kept its role and its shards

**Found by** an independent model, testing the core.

**How it showed.** A firewall rule dropped the packets to the controller's port. Its third of the keys got 503 through every gateway for as long as the rule stayed.

**Cause.** The evidence against an owner is the gateways' heartbeats, which could not arrive. The controller's own probes went out and were answered, and it renewed its lease, so neither it nor a standby saw a fault.

**Fix.** A member's answer to a probe names the controller if two probes of it have failed and no relay reaches it. A controller resigns if most of the members that answer say so.
Its successor gets the heartbeats, and moves the shards. Letting a standby campaign on its own failed probes was rejected: a server that is cut off would then depose a working controller.

**Test.** `TestControllerThatAcceptsNoCallsIsReplaced`, with two, three and five metadata servers. The simulator can now block only the requests to an address. The test failed before the fix, and the script passes on real processes.

**Cost.** One field in the answer to a probe, in protocol 4.
