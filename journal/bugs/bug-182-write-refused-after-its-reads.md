# Bug 182: an owner that was behind on its flushes starved the writes that need a read

**Found by** the simulation: seed 3149 of `TestSeedsWhileBackendSlotsMove` at `0afbe3f`, in an overload of the metadata servers.

**How it showed.** One key had no successful write for 11.9 s, while other writes of its owner succeeded. The moving slots played no part in the trace.

**Cause.** An owner refuses writes while too much of its log is unflushed, and each flush makes room for some. The limit was checked at every attempt to decide a write, so also after each read of the index.
The key's write passed it three times, and each time the room was gone when its reads ended. A patch had the same check.

**Fix.** A write or a patch group that has passed the limit once is not checked again. With only that change, the seed passes at `0afbe3f`.

**Test.** `TestAdmittedWriteIsNotRefusedAfterItsReads`, for a put and a patch. Both were refused before the fix.

**Cost.** The unflushed log can exceed its limit by one write for each key that is waiting for a read. The memory of waiting requests bounds those.
