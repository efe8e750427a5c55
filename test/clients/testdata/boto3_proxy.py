"""Checks the requests of boto3 whose form a proxy changes, or that signers encode differently."""

import io
import logging

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

BUCKET = "data"

debug_log = io.StringIO()
logger = logging.getLogger("botocore.awsrequest")
logger.addHandler(logging.StreamHandler(debug_log))
logger.setLevel(logging.DEBUG)


def round_trip_object(key: str, metadata: dict[str, str]) -> None:
    client = boto3.client("s3")
    client.put_object(Bucket=BUCKET, Key=key, Body=b"content", Metadata=metadata)
    stored = client.get_object(Bucket=BUCKET, Key=key)
    assert (stored["Body"].read(), stored["Metadata"]) == (b"content", metadata), stored


# botocore waits 1 s for the interim response, so one of several attempts must see it even on a busy machine.
for number in range(5):
    round_trip_object(f"a b/{number}", {"note": "first\t second"})
assert "100 Continue response seen" in debug_log.getvalue(), debug_log.getvalue()

# boto3 never sends the body of a PUT that is refused first. The proxy must not take the next request for that body.
reused_client = boto3.client("s3", config=Config(request_checksum_calculation="when_required", read_timeout=20, retries={"total_max_attempts": 1}))
for refused_parameters, expected_status in (({"Bucket": BUCKET, "ACL": "public-read"}, 501), ({"Bucket": "absent"}, 404)):
    try:
        response = reused_client.put_object(Key="refused", Body=b"x" * 8192, **refused_parameters)
    except ClientError as error:
        response = error.response
    assert response["ResponseMetadata"]["HTTPStatusCode"] == expected_status, response
    reused_client.put_object(Bucket=BUCKET, Key="next", Body=b"line of text\n" * 630)
