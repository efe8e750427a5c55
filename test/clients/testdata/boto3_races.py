"""Runs the functions of docs/clients.md from racing threads, and reads through a presigned URL."""

import json
import random
from concurrent.futures import ThreadPoolExecutor
from urllib.request import urlopen

import boto3
from botocore.config import Config
from snippet import Manifest, create_object

BUCKET = "data"
ARTIFACT_KEY = "a//b c+d"
VERSIONS = [f"1.{number}" for number in range(40)]

client = boto3.client("s3", config=Config(signature_version="s3v4"))
manifests = [Manifest(client, BUCKET, "manifest") for _ in range(8)]


def add_version(version: str) -> None:
    random.choice(manifests).update(lambda versions: [*(versions or []), version])


with ThreadPoolExecutor(8) as pool:
    results = list(pool.map(lambda version: create_object(client, BUCKET, ARTIFACT_KEY, version.encode()), VERSIONS))
    list(pool.map(add_version, VERSIONS))
assert results.count(True) == 1, results
with urlopen(client.generate_presigned_url("get_object", Params={"Bucket": BUCKET, "Key": ARTIFACT_KEY})) as response:
    assert response.read().decode() == VERSIONS[results.index(True)]
assert sorted(json.load(client.get_object(Bucket=BUCKET, Key="manifest")["Body"])) == sorted(VERSIONS)
