"""Uses the role of AWS_ROLE_ARN, whose sessions are so short that boto3 refreshes them before each request."""

import sys
import urllib.request
from typing import Any

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

prefix = sys.argv[1]
client = boto3.client("s3", config=Config(signature_version="s3v4"))
session_tokens: set[bytes] = set()


def add_request_id(request: Any, **_: Any) -> None:
    request.headers["Idempotency-Key"] = "one request"


def record_session_token(request: Any, **_: Any) -> None:
    session_tokens.add(request.headers["X-Amz-Security-Token"])


client.meta.events.register("before-sign.s3.PutObject", add_request_id)
client.meta.events.register("before-send.s3.PutObject", record_session_token)
while len(session_tokens) < 2:  # Each repeat of the create must get its first outcome.
    client.put_object(Bucket="cache", Key=prefix + "key", Body=b"content", IfNoneMatch="*")

url = client.generate_presigned_url("get_object", Params={"Bucket": "cache", "Key": prefix + "key"})
with urllib.request.urlopen(url) as response:
    assert response.read() == b"content"

try:
    client.put_object(Bucket="cache", Key="outside", Body=b"")
except ClientError as error:
    assert error.response["Error"]["Code"] == "AccessDenied", error
else:
    raise AssertionError("a write outside the scope succeeded")
print(boto3.client("sts", region_name="us-east-1").get_caller_identity()["Arn"])
