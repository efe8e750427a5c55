"""Publishes an artifact and updates a manifest with boto3, from racing threads."""

import json
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import boto3
from botocore.exceptions import ClientError

BUCKET = "cache"


def put_conditionally(client: Any, key: str, body: bytes, **condition: str) -> bool:
    """Returns False if another writer came first."""
    try:
        client.put_object(Bucket=BUCKET, Key=key, Body=body, **condition)
    except ClientError as error:
        if error.response["Error"]["Code"] in ("PreconditionFailed", "NoSuchKey"):
            return False
        raise
    return True


def add_version(client: Any, key: str, version: str) -> None:
    while True:
        try:
            current = client.get_object(Bucket=BUCKET, Key=key)
            versions, condition = json.load(current["Body"]), {"IfMatch": current["ETag"]}
        except client.exceptions.NoSuchKey:
            versions, condition = [], {"IfNoneMatch": "*"}
        if put_conditionally(client, key, json.dumps([*versions, version]).encode(), **condition):
            return


def run_races() -> None:
    client = boto3.client("s3")
    versions = [f"1.{number}" for number in range(40)]
    with ThreadPoolExecutor(8) as pool:
        results = list(pool.map(lambda body: put_conditionally(client, "a//b c+d", body.encode(), IfNoneMatch="*"), versions))
        list(pool.map(lambda version: add_version(client, "manifest", version), versions))
    assert results.count(True) == 1, results
    assert client.get_object(Bucket=BUCKET, Key="a//b c+d")["Body"].read().decode() == versions[results.index(True)]
    assert sorted(json.load(client.get_object(Bucket=BUCKET, Key="manifest")["Body"])) == sorted(versions)


run_races()
