# Bug 1476: stalled requests to STS blocked the others

**Found by** an independent model.

**How it showed.** In a test written beside bug 1352, connections that sent only the head of a request to STS filled its share, and a complete request got 503 for as long as they stalled.

**Cause.** The sender is unknown until the body has arrived, so all such requests have one share, in which none yielded.

**Fix.** They use the list of the anonymous gRPC calls, `admission.AnonymousRequests`. Once an eighth of the budget is in use, a new request to STS closes the connections whose bodies have taken over a second.

**Cost.** On a busy gateway, a job whose token takes that long to arrive must retry.

**Tests.** `TestStalledSTSRequestsYield`.
