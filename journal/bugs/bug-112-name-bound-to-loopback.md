# Bug 112: with host names, nodes on Debian and Ubuntu silently bound only loopback

**Found by** an independent model, testing the operator's tools.

**How it showed.** After `tenure init --hosts node1,node2,node3`, every socket was bound to 127.0.1.1, which the installer's `/etc/hosts` gives a machine's own name. `tenure create` said only that servers did not answer.

**Cause.** A node binds whatever its name resolves to on its own machine.

**Fix.** A node refuses to start if its name is a loopback address there and another node's is not. The error names the address, the file and the remedy. The script still ends with a cluster that has not formed, now with that error in each node's log.
Binding every interface instead was rejected: it would expose the S3 and monitoring ports on networks that the operator did not name.

**Test.** `TestNameThatIsLoopbackOnlyOnItsOwnMachineIsRefused` covers the new check, and the cases that it must accept. `TestGatewayRefusesANameThatOnlyItsMachineReaches` runs a real
gateway under such a line, and fails with the binary of `7f9a478`, which keeps running.

**Cost.** None.
