# Bug 171: a node that started before the witnesses accepted a rolled-back backend

**Found by** an independent model, testing the operator's tools. The search for the same mistake found the case of the metadata server.

**How it showed.** All backend disks returned to snapshots. A gateway that started a second before the storage servers answered `NoSuchBucket` for a later bucket, while the metadata servers waited.
A metadata server that heard only a storage server which had been down during the last writes started too, and answered 404 for them.

**Cause.** The check ran once, and took a call that failed for a record without objections. A metadata server waited for one storage server, which need not be a current witness.

**Fix.** R32. A gateway uses its first map only after a running metadata server has answered, since that has passed every check. A metadata server needs one too, or half of the witnesses, which overlap any majority, or all but those of one host.
Both also ask the map's members, whose names or addresses the configuration may lack (`TestGatewayStartsBeforeTheMetadataServersMoveToTheirNewAddresses`). The witnesses are now spread over the zones, so that no zone of three has most of them.
The controller runs only in a metadata server that has passed, and a storage server changes nothing until a controller has registered it.

| Option | Verdict |
|---|---|
| Repeat the check in the running node | Answers from the old map until then |
| Wait some seconds for the witnesses | Any later witness is missed as before |
| Wait for all witnesses | The loss of one host would block a restart |

**Tests.** `TestGatewayThatStartsBeforeTheWitnessesUsesNoOldMap` and `TestMetadataServerThatStartsBeforeMostWitnessesUsesNoOldBackend` on real processes, and `TestStartNeedsHalfOfTheWitnessesUnlessTheSilentOnesShareAHost`.

**Regressions.** An independent model, attacking the first fix, found that dead servers stayed witnesses after their repair and blocked every start, that two silent ones of four did too, and that a file with old addresses hid running servers.
A repaired server is now no witness (bug 344 narrows that), half suffice, and both addresses are asked (`TestMetadataServerStartsWithoutTheWitnessesThatWereRepaired`, `TestMetadataServerFindsTheWitnessesAtTheAddressesInTheMap`).

**Cost.** If no metadata server runs, and most witnesses are down on two or more hosts, none starts without `--accept-loss`. Before, the cluster served the objects that had a copy left.
A gateway that starts while no metadata server runs answers only 503.

**Limit.** `tenure` commands that only read the map, such as `key list`, asked no witness: see [bug 372](bug-372-lists-from-a-rolled-back-map.md).
