# Bug 52: requests were refused below their share

**Found by** two independent models, testing under load and testing the S3 API. Each case below now passes on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Beside 207 downloads of one key, another key's downloads, listings and copies got 503 at once, with no metric | One memory budget for all, without a queue | Shares of memory, a wait of up to 1.5 s, and a count under the role `gateway` | `TestOneSenderCannotTakeAllMemory`, `TestLargeRequestWaitsForMemory`, `TestReportsOfAGatewayThatWaitsForItsOwner` |
| Listings that waited for a paused owner got downloads and other listings refused | Each kept 4 MB of that budget | A listing takes its memory with its permit, from a share of its own, and waits for it through a handoff | `TestListingsWaitForMemoryThroughAHandoff`, `TestHeldListingsLeaveMemoryForTheirSendersDownloads` |
| A flood of parts got another key's PUTs refused | Each part asked its owner for the upload's algorithm before admission | It asks under its permit | `TestPartMakesNoCallBeforeItsAdmission`, `TestRefusedPartCostsItsOwnerNothing` |
| The same, for 1 to 16 of 480 PUTs after that fix | A share was half of what the gateway admitted. While the flood hardly completed, that was mostly the light key's own requests | The capacity that is divided has a floor | `TestLightTenantIsNotRefusedBesideAFloodThatHardlyCompletes` |
| Writes to a re-created bucket got 503 while one owner was paused | They waited for that owner's outcomes with a permit of a healthy owner. So did a copy for its source | A held call suspends the permit of its write | `TestWritesThatWaitForAnotherOwnerDoNotFillTheirOwnGate` |

## Shares of memory

A download keeps its memory for as long as its client takes, so serving the keys in turn does not help one that arrives later. A fixed limit for each key would waste the budget of a cluster with one key.
`flow.MemoryShares` uses the dynamic threshold of shared buffers in switches: a share grows only while it leaves free a third of what it holds. So one share gets three quarters of the budget, as all
large requests did before. Senders without verified credentials count as one access key. Small requests are attributed only while the budget is over a quarter full, so below that they take no mutex.

Two attempts were not enough:

- Taking a listing's memory after its permit. Fast listings had grown the gate's window, and 46 of 500 were still refused.
- One share for each key, with a lower ceiling for large requests. An independent model filled the budget past that ceiling with one key's slow small uploads, and other keys' large requests got 503.
  All requests now have one ceiling, and a key has a share for each kind.

**Cost.** One key's small requests get about 80% of the budget, where they had all of it. A large request that is refused for memory gets its 503 up to 1.5 s later.
Shares that fill one after another each leave a quarter of what was free, so a sender that fills all four of its own leaves little until some of its requests end.

The same model found that handshakes used the share of anonymous requests, so 330 slow public downloads made a gateway reset every new HTTPS connection. Handshakes and unfinished heads now have a share each,
and a refused handshake is counted (`TestAnonymousSendersLeaveMemoryForHandshakes`). Stalled handshakes can still fill theirs, since nothing identifies their sender.
