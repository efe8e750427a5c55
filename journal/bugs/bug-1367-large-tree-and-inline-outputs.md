# Bug 1367: a large tree was never served, and inline outputs were returned unrequested

**Found by** an independent model.

**How it showed.** With a memory limit of 2 GiB, a result whose tree had 600,000 files in 46 MiB always got `UNAVAILABLE`. A result with six inline files of 1 MiB was returned whole, which exceeds a client's default limit.

**Cause.** A tree was decoded whole, at 512 bytes for each file, which exceeded the sender's share. A result was stored and returned as it was sent.

**Fix.** The digests are read from the encoded tree, and looked up 16,384 at a time. A tree that would not fit an idle gateway is a miss, since no retry could succeed.
Contents that a result also names by a digest are removed when gRPC stores it, and when gRPC returns one that HTTP or an earlier release has stored. Output without a digest stays.

**Cost.** A file that a tree repeats after 16,384 others is looked up again, and only the structure and the digests of a tree are validated.

**Tests.** `TestLargeTreeIsAHitOrAMiss` and `TestHitHasNoInlineOutputs`.
