# Bug 421: `--safe-to-stop` counted a successor that could not serve

**Found by** an independent model, testing the operator's tools.

**How it showed.** The links of one of two metadata servers, or of an idle gateway, dropped large packets. The status approved stopping the other node of that role, and every tested key then failed. Nothing was lost.

**Cause.** A sealed metadata server that cannot read the map finds itself in its last one, and reports that it is ready. The status believed that. A gateway's pings for a status were small, and an idle one sends nothing large.

**Fix.** A metadata server is ready only if the controller lists it as a member, as a storage server already had to be reachable. A gateway pings with 9,000 bytes in both directions. For storage and backend servers, the command already refused.

**Tests.** `TestMetadataServerThatIsNoMemberIsNoSuccessor` and `TestGatewayReportsALinkThatDropsLargePackets` fail without the fix. On real processes both stops are now refused, and approved without the fault.

**Cost.** Each status exchanges 18 KB with each of up to 24 peers of each gateway.
