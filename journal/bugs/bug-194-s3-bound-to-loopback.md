# Bug 194: a gateway could still serve S3 only on loopback, silently

**Found by** an independent model, as a lead from the fix of [bug 112](bug-112-name-bound-to-loopback.md). A test on real processes reproduced it.

**How it showed.** With an IP address in `address`, or with `listen_address`, a gateway whose `s3_address` had the machine's name started, and bound 127.0.1.1.

**Cause.** Only the listener of `address` was checked.

**Fix.** `s3_address` gets the same refusal. An IP address, or a name that contains `localhost`, selects loopback on purpose and is accepted.
`monitoring_address` gets a warning in the log instead, since a node works without that port, and a refusal could keep a whole upgraded cluster from starting.

**Test.** `TestGatewayRefusesANameThatOnlyItsMachineReaches` runs a gateway with an `/etc/hosts` of its own. Its two cases for `s3_address` failed before the fix.

**Cost.** A gateway that was meant to serve only its machine under such a name needs `127.0.0.1` in `s3_address`.
