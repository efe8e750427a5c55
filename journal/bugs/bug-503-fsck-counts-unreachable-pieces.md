# Bug 503: fsck counted unreadable pieces as having one copy

**How it showed.** With both servers of a volume down, `tenure fsck` ended with "0 have no good copy".

**Cause.** The report had two counts. Whatever was not known to be lost counted as degraded.

**Fix.** A piece without a good copy is unreachable if one of its servers did not answer, and otherwise lost. The summary and the JSON have three counts.
The exit status is 4 if a piece is lost, since only that needs more than starting a server or waiting for a repair.

**Test.** `TestFsckCountsUnreachablePiecesApartFromLostOnes` takes real processes through each combination of a good, a damaged and an unreachable copy.
