# Bug 108: a volume moved onto a server that was already drained

**Found by** an independent model, testing the operator's tools.

**How it showed.** `tenure drain` returned at once for a server to which a copy was running. 7 to 16 s later the copy was published, and stopping the server left 32 objects with one copy.

**Cause.** The change of the map that publishes a copy did not check its target again, and the drain counted only published volumes.

**Fix.** A copy to a draining server is never published. It is discarded, and counts as one of its volumes until then.

**Test.** `TestServerThatIsDrainedDuringACopyToItStaysEmpty` in internal/simulation.

**Cost.** Such a drain waits for the end of the copy, which is then made again elsewhere.
