# Bug 851: a gateway takes a rolled-back map from a server that resumes

**Found by** `TestServerThatPausesBeforeItsWitnessesAnswerAcknowledgesNoLostCommit`, after other changes had moved its timing.

**How it showed.** The controller committed map 16 and paused before it acknowledged the change. All backend disks returned to a snapshot with map 15, and a successor committed another map 16.
A gateway that still had map 15 was calling the old controller for maps when that resumed, and adopted the lost one (R12).

**Cause.** A follower applied each reply, and only afterwards checked when its source had last read the backend.

**Fix.** It applies no reply whose source has not read the backend for 1.5 poll intervals. It already left such a source, and read the backend itself.

**Left.** A pause, a rollback and a takeover that together take less than 1.5 s are not covered by that check.
