# Bug 201: behind a load balancer, two patch snippets reported an applied patch as failed

**Found by** an independent model, killing a gateway behind the manual's HAProxy.

**How it showed.** HAProxy answered 502 for a patch that the owner had committed. The snippets for Python and Go raised that as a refusal, so a caller would repeat the patch under a new ID.

**Cause.** They retried only a 503, a timeout and a broken connection, which were all that the manual named as unknown outcomes.

**Fix.** Both also retry 502 and 504 under the same ID, and the manual names those. curl and the SDKs already did.

**Test.** The proxy of `TestPatchSnippets` now also answers 502 and 504 to each patch. It fails with the earlier page.

**Cost.** None.
