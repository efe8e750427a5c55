# Bug 1364: the status missed a node that still accepted a replaced password or authority (fixed)

**Found by** an independent model, on processes of c647f681. After a rotation of `monitoring.password` and `tls.authority`, one gateway was not restarted. It accepted the previous password under a healthy status.

**Cause.** A node reported only its settings of `[cluster]`, `[s3]` and `[collection]`.

**Fix.** It also reports `monitoring.pprof`, and digests of `monitoring.password`, `tls.authority` and `tls.certificate`, which the status never prints. A key that a node does not report is not compared, so nodes of c647f681 cause no mismatch.
`log_level` and the other keys of a node's table stay uncompared. They are changed for one node, after which the status page of every other node would report a mismatch until it restarted too.

**Cost.** A node or command with a certificate of its own, which the manual does not offer, now causes `configuration_mismatch`. `status --wait` ignores that problem.

**Test.** `TestStatusReportsAMissedRotationWithoutADigest`.
