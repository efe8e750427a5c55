# Races in the tests of real processes

**Problem.** CI runs about 400 tests of real processes once each, so one that fails in 1 of 400 runs fails CI often. [Bug 770](bugs/bug-770-new-disk-shares-a-volume-with-a-dead-server.md) was such a failure.
A package takes 1 to 7 minutes, so an hour of repetitions gives about ten samples of each test. That finds only frequent races.

## What was tried

| Method | Result |
|---|---|
| Repetitions on a crowded machine (load 30 to 170 on 24 cores) | One race in a test: `TestReportsOfFailedStorageServers` needed to read the status within about 0.5 s of a kill |
| Random stalls: a private build of the harness sent each node SIGSTOP for up to 250 ms about every 2 s, and more often during its start | Nothing that the crowd had not shown. test/identity passed every run, one of them at a load of 600. The code was not kept |
| Reading the tests for short limits and transient states | One: `TestIdleUploadStaysInACacheThatHasRoom` had to see an object during the second before it expired |
| Rebuilding from main every few minutes | The most finds: seven deterministic failures that recent changes had caused |

At a load of 400 to 600, three tests of test/s3 failed. `TestListingsBesideDeletedKeys` prepared its keys with 600 simultaneous deletes and allowed no refusal; it now follows the documented rule for bursts.
`TestSlowUploadsDoNotStarveFastOnes` and `TestBurstOfOverwritesIsServedThroughAHandoff` took 49 and 89 s in place of a few. That is starvation, and they are unchanged.

## Sleeps that stay

The sleeps of test/identity give nodes time for an action that they must not take, such as serving on old disks. No state marks its absence, and a wait for the status's first message would
end before a wrong timeout could expire. So `ObserveProcesses` waits until the nodes listen, and only then counts its delay. `TestDeletesFreeAFullStoreWithADeadServer` keeps its 30 s for the same reason.

Of about 50 calls of `time.Sleep` under `test/`, two stood for a state: each gave a process of the fault suite one second to start and do no harm. They now use `ObserveProcesses`.
The others are the interval of a poll or a load, the fault itself, an observed period, or the resolution of a timestamp. The scenarios with missing backend directories keep their plain 1.5 s,
since the whole cluster is down then, and a further wait would count toward the outage.

## A false violation of R12

The simulation compares maps by their encodings. `Map.Roles` had `omitempty`, which omits a nil list but not an emptied one, so two equal maps differed after the last role was deleted.
A list of the map that can become empty must not have that tag.
