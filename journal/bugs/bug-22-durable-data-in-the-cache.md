# Bug 22: the manual put durable data under eviction and expiry

**Found by** an independent model, following the manual's procedures with real clients.

**How it showed.** With the settings for build tools, OpenTofu's state was evicted, and the next plan created everything again. The lifetime that was advised for Nix deleted the npm registry.

**Cause.** All snippets used the bucket `cache`, which one of them made a cache. The restic repository, the pip index and the manifests of patches were there too. `--expire-after` covers a whole bucket.

**Fix.** The snippets use three buckets, and only `cache` has a limit. It holds only what sccache, ccache, Gradle and Bazel can rebuild. Nix gets no lifetime ([bug 34](bug-34-nix-expiry.md)).

**Test.** `TestSnippetsStoreNothingDurableUnderALimit` applies the settings, runs nine tools that store durable data, and requires each bucket with a limit to be empty.

**Cost.** None. Users of the old snippets must move their data out of `cache`.
