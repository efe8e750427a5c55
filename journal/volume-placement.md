# Placing volumes

## Problem

Gateways pick uniformly among open volumes, so a server's share of the writes is its share of those volumes. The loss of
any host must leave some open, and a dead server's partners should be many, because they are the sources of its repair.

## Options

1. **The same number of open volumes on every server.** It balances writes exactly. But when a volume fills, its two
   servers are the only ones below the target, so they pair again, forever. A dead server's data would then be on two or
   three partners, and the repair could use only their disks. Dropped on paper.
2. **Random pairs.** Many partners, but with a few open volumes per server some would get none. Dropped on paper.
3. **Partners on three distinct hosts for every server, drawn by free space among those with at most three.** Built. A
   server has three or four open volumes of the stable class, so at a given moment one may take a third more writes than
   another. The slack is what lets pairs change. Over 5,000 volumes on 50 servers, every server's total is within 10% of
   the mean, with more than 37 distinct partners (`TestVolumesSpreadEvenlyOverManyPartners`).

The volatile class uses two partners, the fewest that survive the loss of a host. A server with under a quarter of the
mean free space needs only one.

## Servers that the controller cannot reach

Rebalance came later, and is in [full-store.md](full-store.md). [repair.md](repair.md) describes polling through a relay.

A volume on a server that the controller cannot reach is sealed only if two other hosts can replace it. Otherwise a
controller that is cut off from storage would close every volume while the gateways can still write.

## Draining too much

The simulation drained all but one host. After a restart had sealed the open volumes, no write succeeded. Refusing such
a drain would not help when the other hosts fail afterwards, so draining servers take open volumes as a last resort.
