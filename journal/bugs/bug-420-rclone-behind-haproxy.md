# Bug 420: the manual's rclone failed when HAProxy lost a gateway

**Found by** an independent model, testing clients.

**How it showed.** One of two gateways was paused during an upload, and rclone exited with 1 after a 504. No answer was wrong.

**Cause.** rclone retries a request after 503, but not after 502 or 504. Only its next pass would, which the fix of [bug 25](bug-25-rclone-retries.md) turns off.

**Fix.** The manual's HAProxy answers 503 instead, which already means that a write may have taken effect. Further passes were rejected, since they may come after `retry_window`.

**Test.** `TestRcloneRetriesAWriteWhoseReplyHAProxyLost` fails without that line. With a paused gateway, the upload now succeeds.

**Cost.** A client cannot tell the proxy's errors from a gateway's by their status.
