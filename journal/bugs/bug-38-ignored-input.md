# Bug 38: input that was ignored, or refused wrongly

**Found by** two independent models, which compared the S3 API with the manual. The tests are in `internal/gateway/s3/ignored_test.go`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `x-amz-checksum-crc32=AAAAAA==` in a query was never verified | An exception for the JavaScript SDK, which presigns the checksum of an empty body | The exception needs that SDK's form: a presigned URL with `x-amz-sdk-checksum-algorithm`. The manual lists it | `TestChecksumOfAnEmptyBodyInTheQueryIsVerified` |
| An empty checksum, trailer or decoded length got 400 | Only unknown headers were ignored when empty | Every empty option is ignored. An empty condition or source still gets 400 | `TestEmptyAmzHeaderIsIgnoredUnlessItSelectsACopy` |
| Complete ignored an unknown element of a part, and all but its last checksum. It took ` *` or a list as an ETag | `convertParts` skipped them, and the owner matches ETags as conditions | Each gets 400 | `TestNoElementOfAPartIsIgnored` |
| `100 Continue` preceded the refusal of a header | It was sent before the handler had checked its own headers | It is sent when the handler first needs the body | `TestBodyIsRequestedOnlyAfterEveryHeaderIsChecked` |
| A copy discarded its body, and got 200 | Nothing checked for one | 400 | `TestCopyWithABodyIsRefused` |
| DeleteObjects refused `&#1;`, which listings write | `encoding/xml` accepts only the characters of XML 1.0 | Such characters of a key pass the decoder as a random marker | `TestDeleteObjectsAcceptsEveryKeyAsAListingWritesIt` |

**A CRC of the whole object in Complete** got `BadDigest` although it was correct, unless every part had been sent with that algorithm. The gateway now computes all three CRCs of a part
whose upload names no algorithm, and the part's entry stores them, so Complete combines the one that it needs. Reading the parts at Complete was rejected: a large object would outlast every timeout.
`TestCompleteVerifiesACRCThatItsPartsLack`, in `test/s3`, failed before. Each such part stores 16 more bytes, and its CRCs run at 10 GB/s on a core that computes MD5 at 0.7 GB/s.
A part that an earlier release stored has no CRCs, so its upload still needs parts with the algorithm.

**Cost.** An upload with `Expect` that its handler refuses now closes its connection, as one with wrong credentials always did.

**A regression of the fix.** An independent model that attacked it found that each unclosed CDATA section was searched to the end of the document: 64 KiB took 8 s of CPU. Such a section now ends the search
(`TestUnclosedCDATASectionIsScannedOnce`).

**The host in an npm tarball's URL.** The manual's snippet recorded the publisher's gateway, so an installer that used another got E401: npm sends its token only to the host in `.npmrc`.
Both snippets now take the registry's one address from `NPM_ENDPOINT_URL`, whichever gateway the publisher uploads through. Versions that were published earlier keep their URLs. npm's `replace-registry-host=always` was rejected:
by its source, it rewrites the URLs of all dependencies, and prefixes the path of existing tarballs. The test is `TestNpmPublishThroughAnotherAddress`.
