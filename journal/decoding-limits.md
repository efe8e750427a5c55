# Limits of decoders

## Problem

250,000 keys in two groups with long prefixes became unreadable after a restart. The generated decoders limit arrays to guard against absurd allocations, and `msgp` applies that limit to byte slices too.
A segment's table of separators exceeded 1 MiB, so it was written, served from memory, and refused when the next owner read it. No test had used keys longer than a few dozen bytes in more than one block.

## Options

- **Cut segments earlier.** It prevents new cases, and leaves stored runs unreadable.
- **Remove the limits.** Stored values have checksums, but a fuzzed or mismatched wire message could allocate gigabytes.
- **A limit for each byte slice that equals the size of a backend value.** Chosen: whatever was stored now decodes.

To find the rest of the kind, `test/formats` fills every message by reflection, with each slice in turn at its documented maximum. It found no second case. Reading found one on the writing side: a log batch had
no size limit, so a few large multipart completions could make a batch that the backend refuses for ever. `Append` now refuses the record, and the request is retried.

## The cluster map

The same kind returned in the map. The collector bounds all groups by bytes, which allows 163,840 in one bucket, and the decoder allowed 65,536. The reflection test missed it, since that
maximum is documented in bytes. A higher limit opens the maps that were written. To close the kind, the controller now decodes each record and snapshot before it stores it.
Ending the term on a failure was rejected: the collector would submit the same change to each successor every second. So the round is discarded, and its submitters get a retryable error.
