# Bug 306: a multipart copy stored a mix of two versions

**Found by** an independent model, testing the clients.

**How it showed.** The source was replaced after the first part. s3cmd and rclone exited with 0, and the copy had 5 MiB of the old version and 7 MiB of the new. The new test showed that mc sends such parts too. It copies 600 MiB in two.

**Cause.** These tools send no `x-amz-copy-source-if-match` with UploadPartCopy.

**Fix.** The manual's settings make them copy in one request, which reads one version. Their uploads still use parts, except in a command with `--disable-multipart`.

| Option | Verdict |
|---|---|
| Refuse a part whose source is newer than its upload | It breaks a client that begins an upload, and then writes the objects that it joins |
| Refuse to complete parts from two versions of one key | S3 permits that, for example to join successive contents of one key. It also needs the source in every stored part |

**Test.** `TestLargeCopiesReadOneVersionOfTheirSource` failed for the three tools before. With the new settings, the script that showed the bug gets one version.

**Cost.** These tools cannot copy over 5 GiB within the store: for 5.3 GiB each got `EntityTooLarge` and exited with 1, and `s3cmd mv` kept its source. `aws s3 cp` sends the condition.
One request of s3cmd now copies up to 5 GiB instead of 1 GiB, so it meets a timeout sooner (bug 105). The tools' default settings still mix versions.
