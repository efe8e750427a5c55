# Bug 1810: a metadata server that starts during a stall of witnesses obeys their ended waiver (open)

**Found by** an independent model at 751d2b89, testing the limit of the fix of [bug 1742](bug-1742-waiver-outlasts-the-return-of-witnesses.md) on processes.

**How it shows.** Two of three storage servers were waived, and returned, and the status was healthy. Later those two stalled, the metadata servers were killed and started, and then the third stalled.
In two of two runs a create was then acknowledged, and a rollback of two backend disks lost it, with every witness intact and a healthy status. Without the waiver, or without the restart, it got 503.

**Cause.** A backend server keeps a waiver until its process ends. Only the memory of each metadata server (`waiverCache.recordTimes`) shows that a witness has recorded a round since.
A new process has no such time for a silent witness, so it cannot tell an ended waiver from the one that its start needs.

**Left to try.** A metadata server that sees a waived witness record a round ends that waiver on the backend servers. The entry of bug 1742 has the cost. No fix was built.

**Test.** `TestServerThatStartsDuringAStallObeysNoEndedWaiver` is expected to fail.
