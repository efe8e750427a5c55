# Bug 114: `nix copy` failed when a gateway was lost

**Found by** an independent model, killing gateways behind HAProxy.

**How it showed.** All of Nix's retries failed with "Failed to open/read local data", and it exited with 1. Nothing wrong was stored.

**Cause.** Judging by its errors, Nix 2.3 does not rewind the body of an upload for a retry.

**Fix.** The snippet repeats the whole command, up to three times in all. Nix skips what exists, and `create-only` accepts an identical upload.

**Test.** `TestNixUploadSurvivesLostReplies` drops the first reply for the archive and for its `.narinfo`. It fails with one attempt.

**Cost.** A lasting error is reported after three attempts.
