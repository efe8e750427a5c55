# Bug 1060: the start checks of many nodes overload a large cluster for good

**Found by** `scripts/many-processes 1000`, which did not form in two runs of two, on machines whose hypervisors took 25 to 50% of the cores.

**How it showed.** Metadata servers waited for witnesses that were running. After 50 of the 400 gateways had started, the machine had 690,000 sockets, and the backend servers of the map answered nothing in time.
It had not recovered a minute later.

**Cause.** A starting gateway or metadata server asks every storage server for its record (R32), and made all 470 calls at once, each on a new connection. They delayed each other beyond their timeout of 500 ms,
also those to the five witnesses, so the check was repeated. Each late call added a probe on a second connection, and then a search through random relays, which opened two more for each relay.

**Fix.** At most 16 of those calls are in flight. The same servers are asked. In the next run, the 400 gateways were ready within 15 s.

**Cost.** Each 16 silent storage servers now delay a start by 500 ms. In the simulator, with 66 of 200 paused, a start took 2.5 s against 0.5 s, in one run each.

**Left.** The check still opens a connection to each storage server, which stays for a minute: 235,000 at a cold start of that size. Asking fewer would change R32.

**Test.** `TestStartAmongManyStorageServersSearchesNoRelay` failed before the fix: its gateway had no map after 3 s.
