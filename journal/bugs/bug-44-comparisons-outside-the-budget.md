# Bug 44: identical PUTs got a gateway killed after an outage

**Found by** an independent model, testing memory under load.

**Symptom.** 1,000 clients put the same 300 KiB under a `create-only` rule while the metadata servers were down. When the owner returned, a gateway of 512 MiB was killed.

**Cause.** All held writes reached the comparison together. Each opened two readers and a scratch buffer, up to 1.5 MiB, which no budget counted. Moving a body out of a condemned volume had the same mistake.

**Fix.** Both steps charge their memory to the request, through `object.MemoryHolder`. If the budget is full, the write gives up its permit and waits for up to 12 s.

The first version waited with its received body still charged. An independent model showed that 500 small PUTs then filled the budget, and waited 12 s for one another. The body is now freed first,
and waiting requests may hold at most half of the budget.

**Tests.** `TestWritesThatReadBodiesAgainWaitForMemory` in `internal/gateway`, and `TestRequestsThatWaitForMemoryCannotFillTheBudget` in its `s3`. On real processes all 1,000 PUTs succeeded, and the gateway peaked at 319 MiB.

**Cost.** That wait comes on top of the 12 s for which a write is held. The slowest of those PUTs took 12.4 s, of which the outage was 6 s.
