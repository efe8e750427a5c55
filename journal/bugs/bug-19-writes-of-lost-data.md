# Bug 19: writes that depended on lost bytes were acknowledged, or got 503 for ever

**Found by** an independent model, testing the operator's tools.

**How it showed.** After `drain --lost`, CompleteMultipartUpload and a self-copy returned 200, and a GET then `500 DataLost`. An identical PUT of a lost `create-only` object got 503 on every attempt.
The search for the same mistake found that a patch of a lost document got 503 too, and that the retry of a finished copy got `DataLost` from its source before its outcome was consulted.

**Cause.** Complete and a self-copy make a version of stored pieces without reading them. The comparison of an identical put, and a patch, took every failed read for a temporary one.

**Fix.** The owner reads those of the pieces that are in a lost volume before it decides. A lost part gets `InvalidPart`. The other writes get `500 DataLost`, after the outcomes are consulted. That answer is not recorded, since the disk may return.

A model that tested the fix showed the same acknowledgement before `drain --lost`. Looking for replaced disks in the map was tried, and its script still failed.
So the owner also reads one byte from each other volume of the version, and the write gets 503 while that fails.

| Option | Verdict |
|---|---|
| Refuse every piece in a lost volume | Such a volume also holds intact records |
| Accept an identical put by its MD5 | Two bodies can share one (R31). An administrator deletes the key, and a create restores it |

**Test.** `TestNoWriteIsAcknowledgedOnLostBytes`, `TestNoWriteIsAcknowledgedOnBytesWhoseLossIsNotYetDeclared` and `TestIdenticalPutOfALostObjectReportsTheLoss`.

**Cost.** Other writes of the key wait while the owner reads. That could outlast the request: see [bug 180](bug-180-completion-reads-whole-pieces.md). Every Complete and self-copy now takes a round trip to a storage server, and needs one reachable replica of each volume. That time was not measured.
