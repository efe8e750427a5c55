"""Has 128 writers update one manifest without pause, until each of them has committed."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import boto3
from botocore.config import Config
from snippet import Manifest

BUCKET = "data"
WRITER_COUNT = 128
# The test fails if some writer is still waiting after this many attempts. About 13 for each writer are usual.
MAX_ATTEMPT_COUNT = 100 * WRITER_COUNT

client = boto3.client("s3", config=Config(max_pool_connections=WRITER_COUNT))


def run_writers(key: str, process_count: int) -> None:
    """Each of process_count Manifests stands for a process."""
    manifests = [Manifest(client, BUCKET, key) for _ in range(process_count)]
    commit_counts, attempts, start = [0] * WRITER_COUNT, [], time.monotonic()

    def increment(value: int | None) -> int:
        attempts.append(value)
        assert len(attempts) < MAX_ATTEMPT_COUNT, f"{commit_counts.count(0)} writers have never committed"
        return (value or 0) + 1

    def run_writer(index: int) -> None:
        while 0 in commit_counts:
            manifests[index % process_count].update(increment)
            commit_counts[index] += 1
            commit_times.setdefault(index, time.monotonic() - start)

    commit_times: dict[int, float] = {}
    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        list(pool.map(run_writer, range(WRITER_COUNT)))
    assert json.load(client.get_object(Bucket=BUCKET, Key=key)["Body"]) == sum(commit_counts)
    print(f"{key}: every writer had committed after {max(commit_times.values()):.1f} s; {sum(commit_counts)} commits, {len(attempts)} attempts")


run_writers("threads", 1)
run_writers("processes", WRITER_COUNT)
