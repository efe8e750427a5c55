# Bug 195: publishing a wheel unlisted the earlier ones

**Found by** a model, reading the manual's snippets. A test with pip reproduced it.

**How it showed.** After six versions were published with the snippet, `pip index versions` showed one.

**Cause.** The snippet replaced the project's page with one that had a single link.

**Fix.** `scripts/publish_wheel.py` creates the wheel, and then writes the page from a listing, on the condition of an ETag that it read before that listing. So racing publishers lose no link,
and the next publication lists the wheels that the old snippet had unlisted. It refuses other bytes under a published name.

**Test.** `TestPipIndexKeepsEveryWheel` publishes six versions at once. It fails with the old page.

**Cost.** Publishing needs Python with boto3.
