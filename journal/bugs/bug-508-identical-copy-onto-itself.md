# Bug 508: under `create-only`, an identical copy of a key onto itself got 403

**Cause.** Such a copy has operations of its own, and only a put was checked for being identical.

**Fix.** Every write of content asks one function whether it may be identical (R31). A copy onto itself needs no comparison: without a checksum it keeps the version's pieces,
and with one R28 has shown that its source is the current version. A comparison there would also be wrong: its result could outlive the body, which is copied again if the source changes.
As for a put, the ETag, `Last-Modified`, checksum and writer stay, and the age restarts.

**Tests.** The decision script `identical_copies.txt`, which failed before, and `TestMinioClient`. The simulation's races under `create-only` include such copies.
