# The cost of each S3 operation

## Problem

Tuning concentrates on small creates and reads, so another operation could be slow without anyone noticing.

## Measurements

`go test ./test/s3 -run '^$' -bench Operations -benchtime 5x` times one aws-sdk-go-v2 client against a local cluster, the
client's own hashing and XML parsing included. The table has three runs, in ms. Other work had oversubscribed the machine
several times, so only ratios are meaningful.

| Operation | Small: 8 KiB or 1 entry | Large: 32 MiB or 1,000 entries |
|---|---|---|
| PutObject | 28, 11, 13 | 205, 201, 172 |
| GetObject | 2.5, 3.5, 4.4 | 116, 99, 80 |
| HeadObject | 1.3, 3.2, 2.6 | 2.7, 3.8, 2.1 |
| CopyObject | 14, 9.9, 8.2 | 244, 1,840, 213 |
| CopyObject onto itself | 4.9, 5.5, 4.7 | 5.3, 101, 4.3 |
| DeleteObject | 6.6, 4.1, 3.9 | 3.2, 120, 4.0 |
| CompleteMultipartUpload (1 and 7 parts) | 5.8, 4.0, 6.7 | 6.1, 47, 4.7 |
| ListObjectsV2 | 3.3, 3.6, 4.2 | 9.5, 15, 8.2 |
| ListObjectsV2, common prefixes | 3.3, 5.2, 3.3 | 6.2, 7.3, 5.4 |
| ListParts | 2.8, 2.6, 2.2 | 9.7, 12, 12 |
| DeleteObjects | 5.1, 76, 5.3 | 65, 63, 67 |
| CreateBucket and DeleteBucket | 45, 47, 280 | |

The second run's outliers are consecutive in time, across unrelated operations. Their cause was not established.

## The worst gap

Among the operations that move no content, DeleteObjects grew most: 13 times from 1 to 1,000 keys. It deleted 128 keys at
a time, so it waited for eight commits in series. In alternating runs, 128 at a time took 193, 58 and 107 ms, and 1,000 at
a time took 44, 36 and 38 ms. `DeleteConcurrency` is now 1,000, and the deletions count against `MaxBufferedBytes`.

CopyObject still takes time in proportion to the size, because it copies bytes so that no two objects share a piece.
