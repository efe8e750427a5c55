# Bug 390: the short last reads of many transfers timed out together on slow disks

**Found by** a model that ran `TestPartsWaitLongerForTheBandwidthThanOtherUploads` with other seeds. It has been seen only in the simulator.

**How it showed.** 128 parts of 3 MiB were copied from disks that need 100 ms for any read. With 7 of 12 seeds, up to 66 of them failed at their last 3 KiB, after 35 s.

**Cause.** A step's cost in its gate was proportional to its bytes, so a limit that fitted a few reads of a MiB admitted over a hundred short ones. The transfers advance in turn, and so reach their ends together.
Those reads then queued for longer than their timeout of 3 s, and so did their repeats.

**Fix.** A step of an upload or a download costs at least as much as 256 KiB, the least size of a transfer. All 12 seeds pass.

**Test.** `TestPartsWaitLongerForTheBandwidthThanOtherUploads/short_last_reads_coincide`.

**Cost.** A transfer's short first or last step holds up to a quarter of a MiB of its gate's limit.
