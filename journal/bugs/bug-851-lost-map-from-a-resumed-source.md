# Bug 851: a gateway takes a rolled-back map from a server that resumes

**Found by** `TestServerThatPausesBeforeItsWitnessesAnswerAcknowledgesNoLostCommit`, after other changes had moved its timing.

**How it showed.** The controller committed map 16 and paused before it acknowledged the change. All backend disks returned to a snapshot with map 15, and a successor committed another map 16.
A gateway that still had map 15 was calling the old controller for maps when that resumed, and adopted the lost one (R12).

**First fix.** A follower applies no reply whose source has not read the backend for 1.5 poll intervals. That left shorter faults, and it never covered pushes:
`TestGatewayAdoptsNoMapThatARollbackHasLost` failed with a push that waited for a paused gateway.

**Cause.** A map was published before any other disk knew of it. No check at the follower can help, since it may as well adopt the map just before the rollback.

**Fix.** R59: the witnesses record each proposal before its map is published. `spec/publication.pml` is the model.

| Option | Result |
|---|---|
| Each request names its map's position, and the receiver compares it | Not built. It changes the messages of every request, and a gateway's own answers would still use the lost map |
| The round, and then the list of the ballots | The first seed of `TestReleasePausesAShardBriefly` took 108 ms, against its limit of 105 |
| **The round beside that list** | Chosen. The put of the map is the call that must follow the round. In 20 simulated seeds, the longest request of a release went from 88.3 to 89.0 ms on average, and with distant witnesses from 97.0 to 99.3 |

After a failed round, the ballots are listed again. Without that, a controller that was paused in the round sent the put of its lost map, which failed the check of R1
in `TestServerThatPausesBeforeItsWitnessesAnswerAcknowledgesNoLostCommit`. Replicas skip such a put (R32), but the simulator checks each attempt.

The simulated witnesses have no sync time. A real commit waits for one sync of a small file on most of them.

**Left.** If the round fails, the map is published without it, as an answer is sent without it (P5). Witnesses also decline the first map of a controller that is no member yet, as after a restart of all metadata servers.
The first fix stays for those maps.
