# Bug 1561: an upload is refused as expired although its access key was renewed in time

**Found by** an independent model, testing the fix of bug 1361 on processes. That fix caused it, and no release has it.

Uploads began 8 s before their key's expiry, and `tenure key update --expires never` followed at once.
All that ended after the former expiry got 403 or `UNAUTHENTICATED`, although the key was valid throughout.

**Cause and fix.** Those of [bug 1560](bug-1560-request-ignores-an-earlier-expiry.md).

**Test.** The case "renewal" of `TestPutUsesTheExpiryThatItsAccessKeyHasAfterTheBody`.
