# Bug 1531: after a restart of the backend, two absent storage servers stop all keys (open)

**Found by** an independent model, testing the fix of [bug 1309](bug-1309-damaged-journal-ends-a-log-early.md) on real processes. That fix causes it, and states it as a cost.

**How it shows.** All nodes stop, and two of six storage servers stay down. If both are log witnesses, no log is sealed, and requests get 503 until one returns or is waived. Up to 16 owners share one list, so that can be every key.
It also shows after an orderly stop of all nodes, and after 30 s without a request. c647f681 served. The manual's assumptions for P5 hold, since four storage hosts run.

**Cause.** `listAwaited` waits for silent log witnesses on two hosts, since the third one's journal may be damaged or old.

**Why it is open.** What answers is the same as in bug 1309, where two backend disks are rolled back too, so a seal that continues loses those writes.
No rule of the seal can therefore fix it with three copies: two are silent, and the third cannot be trusted. Undoing the fix of bug 1309 would trade this outage for lost writes.

| Attempt | Result |
|---|---|
| A list of four, all of which sync each batch, and a seal that needs two answers | The test below passes, with a change of five lines. Every commit then sends a third more copies, and waits for the slowest of four syncs. That was not timed, so it is not kept |
| Only a decision selects a list | It is meant for an idle owner, whose periodic checkpoints select one again: a trace showed a list in 28 of the last 44 headers of 15 s without a request. It does nothing under load, and the first write after each pause would wait for a round. Not kept |

**Left to try.** Time the list of four on separate machines. An owner that stops in order could also end its log with an observed batch that names no list.

**What holds.** No write is lost. The status [names the servers](bug-1532-status-hides-a-failing-seal.md), and `tenure witness waive` ended the outage at once.

**Test.** `TestKeysAreServedAfterAPowerLossWithoutTwoOfSixStorageServers` is marked as expected to fail.
