# Bug 37: commands with a wrong exit status or verdict

**Found by** independent models, testing the recovery procedures, and by reading `scale.md` and `audit.md` of this journal.

| Command | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `fsck --delete-lost` | Exit status 0, although another piece had no good copy | It returned before the check of the report | It fails if a problem remains outside the deleted versions | `TestDeletingLostObjectsFailsWhileAnotherPieceIsDamaged` |
| A repeated `drain --lost` | "No server with that name", although `--wait 0` advises the repetition | The first declaration had removed the server from the map | A drained name that has left the map is accepted | `TestDeclarationOfALossCanBeRepeated` |
| `exclude`, with two servers on the lost host | It waited for an hour, with the backend down | It waited for peers that needed the second exclusion | It returns once the peers wait for another absent server, and names the next command | `TestEachServerOfALostHostCanBeExcludedInTurn` |
| `verify --events` | P5 "kept", from an event of the day before | It counted every line of the file | It keeps only the events of the run | `TestEventsOfOtherRunsDoNotTestAvailability` |
| `verify`, after a gateway lost power | An outage of 21 s | It waited 20 s for that gateway, though P5 assumes that a client leaves it | An attempt that can be repeated tries the next endpoint after a fifth of `--max-outage` | `TestSilentEndpointIsNoOutage` |

Each test failed before its fix. The fault suite had worked around the third with `--wait 0`, and now runs the plain command.
The fault suite's own verifier does not use the shorter timeout, so a running gateway that hangs still fails it.

**The status named the wrong bottleneck.** A gateway blamed a refusal on the role at which most of a gate's writes waited at that instant. Refusals follow a batch of completions, so the instant is not typical:
in the simulator, 20 of 5,395 refusals blamed storage for a slow backend, and 25 of 4,983 the reverse. One suffices for the status to name a role. The gateway now compares the mean time of storing with the gate's mean latency,
and `TestRefusalsNameTheRoleThatIsTheLimit` requires that none is wrong. That costs two readings of the clock for each small write. It was not repeated on real processes.

**Not repeated.** On 779 machines, `tenure status` timed out for every node when it ran on two cores. It has since probed at most 128 nodes at a time, and that size has not been run again.

**Cost.** None.
