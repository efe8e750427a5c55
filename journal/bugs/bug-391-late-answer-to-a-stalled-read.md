# Bug 391: a read from stalled storage servers was answered after over 12 s

**Found by** a model that checked the fix of [bug 187](bug-187-window-after-a-bandwidth-drop.md) against paused servers.

**How it showed.** With all storage servers paused, downloads got 503 or were cut off after 12.7 to 13.9 s. The manual says 12 s.

**Cause.** A read was repeated until its 10 s had passed, and the last repeat got a whole timeout of 3 s or more.

**Fix.** A repeat's calls end with those 10 s, but get at least 0.4 s each. On real processes the downloads then failed after 10.0 to 10.4 s. Appends have a monitor that ends them on time. A read that waits for a slot, or whose reply is arriving, may still take longer.

**Test.** `TestDownloadFromPausedServersFailsWithinTheHoldTime`.

**Cost.** A read whose servers both return after 11 to 13 s fails, where it could succeed.
