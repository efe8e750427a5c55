# Bug 215: `tenure exclude` was refused at random after a restore at new addresses

**Found by** an independent model, testing the operator's tools.

**How it showed.** A backup was restored at new addresses, and one host did not start. The command that the status named failed in 5 of 6 runs with "backend-1 does not reach backend-2 either".

**Cause.** While a peer has no recorded boot, heartbeats alternate between its configured and its recorded address. Each failure at the old one marked a peer as failing that had just answered at the new one.

**Fix.** A failure at one address does not count if the previous call found the peer starting at the other. Heartbeats still alternate, since the process that answers may be a replaced one.

**Test.** `TestExclusionSucceedsAfterAllAddressesHaveChanged`.

**Cost.** None.
