# Bug 1791: the waiver of one witness renews the ended waivers of all others (open)

**Found by** an independent model at bb457503, testing the fix of [bug 1742](bug-1742-waiver-outlasts-the-return-of-witnesses.md) on processes.

**How it shows.** Two of three storage servers were waived, and returned. During a later stall of all three, only the third was waived.
In two of two runs a create was then acknowledged, and a rollback of two backend disks lost it. Without either waiver it got 503.

**Cause.** A backend server keeps one time for all waived names, so each request resets the age of the earlier ones.

**Left to try.** An age for each name.

**Test.** `TestWaiverOfAnotherWitnessRenewsNoEndedWaiver` is expected to fail.
