# Bug 308: black-holed bulk connections stalled listings and large bodies for over 10 s

**Found by** an independent model, testing network faults.

**How it showed.** A stateful firewall lost its state, so it dropped the packets of a gateway's connections, while new ones worked. Listings and bodies of 4 MiB then had no success for 10.5 to 12.8 s, some with 503, which breaks P5. The stall repeated for each event loop.

**Cause.** Only `TCP_USER_TIMEOUT` closed such a connection. It is 10 s on the bulk lanes, because the kernel [also applies it to a closed receive window](../peer-health.md#what-failed). Probes use other lanes, which reconnect after 2 s, so the peer was responsive and no relay was used.

**Fix.** While a bulk connection has calls, the dialing side reads its `TCP_INFO` every 250 ms. From the second retransmission timeout on, each is followed by a test dial of at most 500 ms, if the peer is responsive.
The connection closes once nothing has been acknowledged for 2 s and two consecutive dials have succeeded. A retransmission between them was then lost on a path that worked. This covers `LaneBackground` too, which had the same fault.

| Alternative | Why it lost |
|---|---|
| Close all of a peer's connections when one times out | Congestion can time out an interactive connection, which would cut working transfers. It also misses a fault of one flow. Not built |
| Close after 2 s of retransmissions alone | It cuts connections behind a long queue. Without the dials, or without the check of the peer's health, one of the tests below fails |
| Count any ACK as progress (`tcpi_last_ack_recv`) | With only one direction dropped, the test's connection still lasted 10 s. The peer's own retransmissions carry an ACK |

| Longest time without a success | Before, `ordered` | After, `ordered` and `widecolumn` |
|---|---|---|
| Listing | 10.5 s | 3.4 and 7.4 s |
| PUT of 4 MiB | 12.8 s, one 503 | 4.6 and 4.6 s |
| GET of 4 MiB | 11.4 s, one 503 | 3.4 and 5.3 s |

**Tests.** `TestBlackHoledBulkConnectionIsReplaced` fails without the fix. `TestBulkConnectionOutlastsPacketLossThatAlsoFailsDials` and `TestBulkConnectionOutlastsPacketLossAtPausedPeer` cover the connections that must stay.
On real processes, the check logged no closed connection in the cases of bugs 45 to 47, with storage links of 14 to 100 Mbit/s, after a drop to 14 Mbit/s, or with storage servers paused for 3 and 6 s.

**Cost.** A goroutine and four system calls a second for each bulk connection with calls, and a few dials for each stall. Random loss of several consecutive retransmissions can close a working connection, whose calls are then resent. That was not measured.

**What remains.** Each connection is found dead only by a request, in 2.3 to 3.5 s, so a request that uses several in sequence waits for each. With the fault under load, on an overloaded machine, no request failed in 16 runs. The longest stall was 6.6 s with 3 metadata servers, and 9.7 s with 12.
A request that was acknowledged before the fault is noticed only at the connection's next write. A connection whose receive window was closed at the fault, or whose round trip exceeds 500 ms, still takes 10 s.
