# Bug 1403: a cut between both metadata hosts stops everything while the third host's backend server is down (open)

**Found by** an independent model at c647f681, on processes. Bugs 55 and 181 had left it open from reading. It breaks P5, whose assumptions hold as written.

Two hosts had a gateway and a metadata server, and all three a storage and a backend server. The link between the first two was cut, and the third host's backend server was killed.
Both gateways answered 503 for all 25 s of the fault, in two of two runs. Without the cut, the longest request took 0.1 s.

**Cause.** Gets, puts and lists go to each backend server only directly, so each metadata server reaches one of three. The third host's storage server reaches both sides, and relays every other call.

**Fix, not tried.** Relay the calls to backend servers while fewer than two answer directly. A key has one value (R1), so a put is safe to repeat. The heartbeats of the two backend servers need such a relay too.

**Test.** `TestGatewaysServeBehindACutWhileTheThirdHostsBackendServerIsDown` is expected to fail.
