# Bug 273: after an accepted loss, a move of backend slots stopped the cluster

**Found by** an independent model, attacking the fixes of the witnesses. The third release does not have it.

**How it showed.** The backend disks returned to snapshots from before an expansion or a drain, and the loss was accepted. When that change was repeated, all nodes refused the backend as rolled back, also after restarts. A second `--accept-loss` ended the outage. Nothing was lost.

**Cause.** The flag raised the loss count only in the replica sets of the present layout. The witnesses kept their observations of the sets that the abandoned history had created. The repeated move created the same sets, with the same epochs and a count of 0.

**Fix.** R32. Before a metadata server commits the loss, it lists the observed sets whose epoch is later than the layout's, and every present set inherits a count for each (bug 172). A set that inherits a count under its own name takes it as its own, before it imports a slot.
Two options were rejected. Join IDs in the observations (bug 219) are equal in both histories of a drain. Deleting the observations would have to reach every process and witness at once, since they pass them to each other.

**Test.** `TestBackendDrainIsRepeatedAfterAnAcceptedLoss` on real processes.

**Cost.** One call, `backend.abandon_set`, with an existing message.

**Limit.** A set that only a silent witness has observed is not given up. If its record is read later, the flag is needed again. So it is after a loss that `0afbe3f` accepted (bug 276).
