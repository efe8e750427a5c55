# Bug 60: the loss of the controller and several owners takes over 20 s in a large cluster (open)

**Found by** runs on 779 machines (`scale.md`, `large-clusters.md`), and repeated on one machine by an independent model, testing the core.

**How it shows.** 779 servers had elections without a fault, and outages of 14.5 and 21 s after the controller and seven owners died. On one machine it shows only on starved cores.

**Cause.** Not traced. Every gateway dials every dead owner five times a second, which is a suspect.

**Attempts.** None since the controller's traffic was reduced. The fix of [bug 55](bug-55-relays-for-every-call.md) ends one kind of repeated election, and does not change this test's result.

**Test.** `TestLossOfTheControllerAndItsStandbysOnOneCore` reports it: 63 processes on one core, under a flood. The outage outlasted the test's 30 s in three of three runs, and in two of two at `7f9a478`.
The machine was loaded, and there was no control without the kills, so this does not yet separate the code's delay from the lack of CPU time.
