# Bug 1591: `tenure fsck` counts as lost what an absent former server holds

**Found by** an independent model, on processes of ee97d50e.

A recovery named a dead disk and the source of its running repair as absent. Once the dead disk was declared lost, `tenure fsck` counted 36 of 40 pieces as lost. All were readable when the source returned, and `--delete-lost` had deleted none. With c647f681 they count as unreachable, since its recovery adds no former server.

**Cause.** `Client.verifyPiece` reads only the replicas, which were both partial copies.

**Fix.** If every replica is damaged, each former server that is not declared lost counts as an unreachable copy. Reading that server lost, since a running one is merged anyway.

**Cost.** A record that is also corrupt on a running former server counts as unreachable while the map lists that server.

**Test.** `TestPieceIsNotLostWhileAFormerServerMayHoldIt`.
