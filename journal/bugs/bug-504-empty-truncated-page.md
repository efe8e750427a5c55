# Bug 504: an empty truncated page hid live keys from clients

**How it showed.** 40,000 deleted keys `t/old-N` precede `t/recent`. ListObjectsV2 with `max-keys=1` returned an empty truncated page. S3 permits that, but pyarrow and distribution read one page, and reported the directory as absent.

**Cause.** The page ended after the first round that passed many deleted keys for few entries, whether or not it had an entry.

**Fix.** Time replaces that ratio. After its first round, a listing searches for 12 s while its page is empty, and for 1 s once it has an entry. The first round does not count, so a handoff cannot use up the time.
Each round takes the listing's permit anew, at the cost of a full page, so a search with `max-keys=1` neither holds the gate nor passes as cheap. Memory is that of one round, as before.

**Other listings.** ListObjects, ListObjectVersions, ListMultipartUploads and ListParts already returned full pages, and DeleteBucket answers 503 when it does not know.

**Rejected.** A 503 after 12 s: a retry starts at the same key, so a range that no merge removes yet could never be passed. A full page at any cost: the AWS SDK for C++ gives up after 3 s.

**Cost.** The first page behind millions of deleted keys takes as long as all empty pages took together. A client with a shorter timeout gets an error instead of a wrong result.

**Tests.** `TestPageBehindDeletedKeysHasAnEntry` and `TestPyArrowFindsADirectoryBehindDeletedKeys`, which failed before.
