# Bug 351: the AWS SDK for JavaScript listed a key under another key's name

**Found by** an independent model, testing the clients.

**How it showed.** With `@aws-sdk/client-s3` 3.750.0 and 3.940.0, the key `R&amp;D/report` was listed as `R&D/report`. Deleting the listed keys then deleted that other object, in 3 of 3 runs each. Versions 3.600.0, 3.1000.0 and 3.1204.0 listed it correctly.

**Cause.** Replies wrote `&` as `&#38;`. That is valid XML, but fast-xml-parser decodes numeric references first, and then the named entities in the result.

**Fix.** Replies write `&amp;`, `&lt;` and `&gt;`. Control characters have no named entities, and stay numeric. Version 3.600.0 does not decode those, so it needs `encoding-type=url` for such keys.

**The same mistake elsewhere.** Every text of a reply goes through `addText`.

**Test.** `TestMarkupCharactersAreWrittenAsNamedEntities` fails without the fix.
