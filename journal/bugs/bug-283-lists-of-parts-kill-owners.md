# Bug 283: a flood of completions killed owners with its lists of parts

**Found by** an independent model, testing the fix of [bug 176](bug-176-large-uploads-kill-owners.md).

**How it showed.** 2,000 completions through 24 gateways each listed 10,000 parts of an absent upload, while the owners were paused for 5 s. Under a cgroup limit of 256 MiB, owners were killed in 2 of 5 runs.

**Cause.** A request that needs no read was charged to no budget, but kept its decoded list of 1.2 MB until its refusal was committed. One that did wait was charged the encoded size, which is under half of that.

**Fix.** Every completion reserves its decoded size before it is decided. In alternating runs of that case, the kernel killed an owner in 3 of 3 before, and in 0 of 5 after. The last three peaked at 148 to 169 MiB.

**Test.** `TestListsOfPartsAreChargedWhileTheyWaitForACommit`, which failed before.

**Cost.** A completion can be sent again for a full budget even if it needs no read, as a retry does. Its list is still decoded before it is refused.
