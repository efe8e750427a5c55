# Bug 1401: a connection whose socket is never empty keeps an old arrival time (open)

**Found by** an independent model at c647f681, on processes and without a fault.

One connection kept 300 small replaces of two keys in flight, with `request_age_limit = "2m"`. After 121 s and 100,000 successes, a write that had been sent 0.2 s earlier got 503.
The default limit takes an hour. With 64 in flight, and with the 128 that are the default limit of `clients/publisher`, all writes succeeded for 150 s.
A backlog above the receive window hid the bug in two of three runs, probably because a short read then counts as an empty socket.

**Cause.** `Connection.recordEvent` advances `unreadSince` only if the socket was empty, and each read takes that time. So every request is as old as the connection's first backlog, and owners refuse it under R16.

**Fix, not tried.** At each change of the logical time, record how many bytes of the stream have arrived. Later bytes arrived after that time. The backlog of a paused gateway must keep its early time (bug 23).

**Test.** `TestInputBehindABacklogHasARecentArrivalTime` is expected to fail.
