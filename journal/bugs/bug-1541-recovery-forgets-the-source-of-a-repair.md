# Bug 1541: a recovery replaces an absent complete replica by a partial copy

**Found by** an independent model, on processes of 87972f03. No release had it.

A disk was dead, and its repair was running. `tenure recover --absent` named that disk and the repair's source. Once only the dead disk was declared lost, a cache deleted 38 of 40 objects, although the source returned intact.

**Cause.** Without a listed holder, `Draft.AdoptMovedReplicas` gave the first replica to any other holder, and dropped the absent server from the volume. A list of volumes does not tell a partial copy from a complete one.

**Fix.** A holder first replaces the replicas that are known to be empty. An absent server that it replaces becomes a former server, as in a repair that could not read it (R27). Keeping every absent replica lost, since a complete moved copy would not be served. Trusting two holders lost, since a repair can leave two partial copies.

**Cost.** A volume with two replicas has room for one former server, so its other absent replica waits for the repair.

**Test.** `TestAcceptedLossRecordsTheHoldersOfAMovedVolume`. Its case with two absent servers expected both to be dropped, which was this bug.
