# Bug 381: a minority of the storage hosts held half or more of the arbiters' votes

**Found by** an independent model, testing the fix of [bug 336](bug-336-majority-that-reaches-only-the-backend.md) on real processes. Nothing was lost, and `43cfe07` has the same outages.

**How it showed.** Some hosts drop inbound calls. They run the controller and a second of three metadata servers. No election followed.

| Hosts that drop calls | Cause | Outage before | After |
|---|---|---|---|
| The first of three zones, with 4 of 12 storage hosts | The arbiters were the map's first seven hosts, so that zone had four votes | The whole fault (28 s) | 4.0 s |
| Two of five storage hosts, while another is drained and runs | A draining server had no vote, so they had two of four | The whole fault (25 s) | 3.5 s |

**Fix.** `SelectArbiters` takes hosts from the zones in round-robin order. The largest zone comes first, so the smaller of two zones never has a majority.
A draining server votes until the map marks it as failed or lost. It would otherwise count in every majority after its operator has stopped it.
Draining hosts come last, so that this mark never changes which hosts in service vote. The hosts still depend only on the map.
The list of witnesses, which also selects a few storage servers, already considers zones.

**Tests.** `TestShardsLeaveAZoneThatAcceptsNoCalls`, `TestDrainedStorageServerVotesOnlyWhileItRuns` and `TestArbitersAreSpreadOverZones` failed before the fix.
In 100 random simulated partitions with one or two of four or five storage servers drained, outages over 10 s went from 18 to 17, and runs with continuing elections from 15 to 12. No run newly exceeded 10 s. These runs include faults outside the assumptions of P5, and the 17 were not traced.

**Cost.** Two small zones can have more votes than one large zone. A drained host that is cut off with the controller counts against the majority for as long as that controller reaches it. An independent model showed that outage, which `43cfe07` has too, and which the fix of bug 335 alone did not. It is part of bug 380.
[Bug 380](bug-380-partitions-that-arbitration-does-not-resolve.md) lists what remains.
