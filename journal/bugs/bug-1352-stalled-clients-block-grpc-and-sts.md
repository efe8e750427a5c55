# Bug 1352: clients without credentials blocked the gRPC port and STS

**Found by** an independent model.

**How it showed.** Behind 4,200 idle connections, a call got no answer in 65 s. Eight connections with 1,000 stalled calls each made STS refuse 39 of 40 exchanges.

**Cause.** At its limit the port stopped accepting, and closed nothing. A stalled call held 280 KiB of the one anonymous share, which STS used too.

**Fix.** The list in which the S3 port's handshakes and heads yield is now `admission.WaitList`, and the gRPC port uses it with the same times. At the limit, a connection that has never had an authorized call yields first, and then an idle one.
A new connection is closed if none yields within 2 s. STS and anonymous gRPC calls have shares of their own. Once an eighth of the budget is in use, each new call ends the anonymous calls that have had no authorized request for a second.
Refusing anonymous calls without a public prefix was rejected, since one such prefix would bring the bug back.

**Cost.** An idle connection yields without a GOAWAY, so a call that starts at that moment gets `UNAVAILABLE`.

**Tests.** `TestConnectionsWithoutAnAuthorizedCallYield`, `TestConnectionIsRefusedWhileAllOthersAreBusy`, `TestStalledAnonymousCallsYield` and `TestAnonymousRequestsCannotTakeTheMemoryOfSTS`.
