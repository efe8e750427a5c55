# Bug 1560: a request in progress ignores an expiry that is set after it began

**Found by** an independent model, testing the fix of bug 1361 on processes.

Uploads began with an access key that never expired. `tenure key update --expires 1s` or `tenure key rotate --overlap 1s` followed.
Their bodies ended 8 s after the expiry, while new requests were refused, and all committed: puts, parts, patches, completions, batch deletes and gRPC uploads.

**Cause.** The principal kept the expiry that its key had at the authentication. Owners check a changed key's secrets and grants (R30), but no expiry.

**Fix.** `Gateway.IsExpired` takes the expiry of the sender's secret from the gateway's current map, if a key has changed since the authentication. Both checks of bug 1361 call it.

**Cost.** One comparison of map versions for each decision, and a binary search for one that overlaps a change of a key. It was not measured.

**What remains.** The new expiry binds a request in progress once the gateway has that map. A job keeps the expiry of its authentication, so a lower `--max-session-duration` does not bind its requests in progress.

**Test.** `TestPutUsesTheExpiryThatItsAccessKeyHasAfterTheBody`.
