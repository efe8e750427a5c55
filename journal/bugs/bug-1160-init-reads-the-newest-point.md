# Bug 1160: `tenure init --from` always reads the newest restore point

**Found by** [the history check](../history-check-format-9.md), which went back to `dfb4f638` from an archive whose backup had kept running across a finalization.

**Cause.** `init` takes the shard count from a restore point, and had no `--at`. A release refuses a point of a later one, so the documented first command failed with a clear error.

**Fix.** `init` has `--at`, and repeats the selected point in the `tenure restore` command that it prints. `TestInterruptedClusterRestoreServesNothingAndResumes` checks both.
That helps the next upgrade. `dfb4f638` cannot change, so [the manual](../../docs/operations.md#restart-and-upgrade) gives the steps for it.
