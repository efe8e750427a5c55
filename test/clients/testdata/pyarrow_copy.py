"""Copies one object with pyarrow's default timeouts and a single attempt, once standard input has ended."""

import os
import sys

from pyarrow.fs import AwsStandardS3RetryStrategy, S3FileSystem

file_system = S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"], region="us-east-1", retry_strategy=AwsStandardS3RetryStrategy(max_attempts=1))
print("ready", flush=True)
sys.stdin.read()
try:
    file_system.copy_file(sys.argv[1], sys.argv[2])
except OSError as error:
    print("refused:", error)
else:
    print("copied")
