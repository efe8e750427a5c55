# Bug 34: the advised expiry broke a Nix cache

**Found by** two independent models, following the manual with real clients.

**How it showed.** A `.narinfo` outlived its archive, and `nix copy` exited with 0 without restoring it. After one lifetime `nix-cache-info` expired, and new read-only runners rejected the whole cache.

**Cause.** The manual assumed that objects which belong together have one age. Nix shares an archive between paths with equal contents, writes `nix-cache-info` once, and uploads nothing that it believes to exist.

**Fix.** No age is safe, so the manual no longer advises a lifetime. The cache's URL ends with a number. To free space, uploaders move to the next number, and the old cache is deleted as a whole.
A longer lifetime for archives was rejected, because a new `.narinfo` can name an archive of any age. A collector that follows references would race with an uploader that has just seen the archive.

**Tests.** `TestNixCacheIsCompleteAfterFreeingSpace` has a shared archive, an uploader that remembers the old cache, and a new read-only runner. It runs the new procedure, so the page of `7f9a478` fails it only for lack of one.
`TestExpiryBreaksANixCache` makes its last check after that page's procedure, and requires the failure: the upload succeeds, and the new runner rejects the cache.
`TestNixWithRacesAndEviction` uses the procedure instead of expiry.

**Cost.** Freeing space is an operator's step, and paths that are still needed are uploaded again.
