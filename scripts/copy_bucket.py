#!/usr/bin/env python3
"""Copies a bucket between two S3 stores, with every key and stored header unchanged. See docs/migration.md.

The source is OLD_ENDPOINT, with OLD_ACCESS_KEY_ID, OLD_SECRET_ACCESS_KEY and OLD_REGION. The destination is given by the AWS_ variables.
Each key that fails is printed with the cause, and the exit status is then 1.
"""

import argparse
import hashlib
import os
import re
import shutil
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from contextvars import ContextVar
from dataclasses import dataclass
from functools import partial
from tempfile import SpooledTemporaryFile
from typing import Any

import boto3
from boto3.s3.transfer import TransferConfig
from botocore.auth import AUTH_TYPE_MAPS, S3SigV4Auth
from botocore.config import Config
from botocore.exceptions import ClientError

THREAD_COUNT = 16
PART_SIZE = 8 << 20
MAX_PUT_SIZE = 5 << 30
CONTENT_HEADERS = {"cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires"}
DEFAULT_CONTENT_TYPE = "binary/octet-stream"
CHECKSUM_HEADERS = {f"x-amz-checksum-{algorithm}" for algorithm in ("crc32", "crc32c", "crc64nvme", "sha1", "sha256")}

# The parameters of boto3 would reformat Expires and refuse metadata that is not ASCII, so a hook adds the headers verbatim.
upload_headers: ContextVar[dict[str, str]] = ContextVar("upload_headers")


class Latin1Signer(S3SigV4Auth):  # type: ignore[misc]
    """Signs and sends each character of a header as one byte, as http.client reads it. botocore would use UTF-8, and sign a Unicode space as U+0020."""

    def canonical_headers(self, headers: Any) -> str:
        return "\n".join(f"{name}:{re.sub(' +', ' ', value)}" for name, value in sorted(headers.items()))

    def string_to_sign(self, request: Any, canonical_request: str) -> str:
        digest = hashlib.sha256(canonical_request.encode("latin-1")).hexdigest()
        return "\n".join(["AWS4-HMAC-SHA256", request.context["timestamp"], self.credential_scope(request), digest])

    def add_auth(self, request: Any) -> None:
        super().add_auth(request)
        for name, value in request.headers.items():
            if not value.isascii():
                request.headers.replace_header(name, value.encode("latin-1"))


AUTH_TYPE_MAPS["latin1"] = Latin1Signer


class CopyError(Exception):
    """An object cannot be copied exactly, or differs from its copy."""


@dataclass(frozen=True)
class ObjectDescription:
    size: int
    etag: str
    headers: dict[str, str]
    checksums: dict[str, str]

    def needs_multipart_upload(self) -> bool:
        """An object from a single PUT is copied with a single PUT, which keeps its ETag."""
        return self.size > MAX_PUT_SIZE or ("-" in self.etag and self.size >= PART_SIZE)

    def get_portable_checksums(self) -> dict[str, str]:
        """Omits the checksums that depend on the boundaries of parts, or that only a single PUT can carry."""
        return {} if self.needs_multipart_upload() else {name: value for name, value in self.checksums.items() if "-" not in value}

    def list_differences(self, copy: "ObjectDescription") -> list[str]:
        checksums = self.get_portable_checksums()
        expected = {"size": self.size, **self.headers, **checksums}
        actual = {"size": copy.size, **copy.headers, **{name: copy.checksums.get(name) for name in checksums}}
        return [f"{name} is {actual.get(name)!r}, expected {expected.get(name)!r}" for name in sorted(expected | actual) if actual.get(name) != expected.get(name)]


def parse_description(response: dict[str, Any]) -> ObjectDescription:
    headers = {name: value.strip(" \t") for name, value in response["ResponseMetadata"]["HTTPHeaders"].items()}
    if "ExpiresString" in response:  # botocore removes the header if it is no date.
        headers["expires"] = response["ExpiresString"].strip(" \t")
    # Tenure reports a default for an object without a type, and drops aws-chunked, which describes an upload and not its object.
    if headers.get("content-type") == DEFAULT_CONTENT_TYPE:
        del headers["content-type"]
    encodings = headers.get("content-encoding", "").split(",")
    headers["content-encoding"] = ",".join(encoding for encoding in encodings if encoding.strip(" \t").lower() != "aws-chunked").strip(" \t")
    if response.get("MissingMeta"):
        raise CopyError(f"the store omits {response['MissingMeta']} entries of the user metadata")
    return ObjectDescription(
        size=response["ContentLength"],
        etag=response["ETag"].strip('"'),
        headers={name: value for name, value in headers.items() if name.startswith("x-amz-meta-") or (name in CONTENT_HEADERS and value)},
        checksums={name: value for name, value in headers.items() if name in CHECKSUM_HEADERS},
    )


class Bucket:
    def __init__(self, name: str, **connection: str) -> None:
        self.name = name
        config = Config(
            s3={"addressing_style": "path"},
            retries={"mode": "standard", "max_attempts": 9},
            max_pool_connections=THREAD_COUNT,
            request_checksum_calculation="when_required",
        )
        self.client = boto3.client("s3", config=config, **connection)
        for operation in ("PutObject", "CreateMultipartUpload"):
            self.client.meta.events.register(f"before-call.s3.{operation}", lambda params, **_: params["headers"].update(upload_headers.get()))
            self.client.meta.events.register_first(f"choose-signer.s3.{operation}", lambda **_: "latin1")

    def find_object(self, key: str) -> ObjectDescription | None:
        try:
            return parse_description(self.client.head_object(Bucket=self.name, Key=key, ChecksumMode="ENABLED"))
        except ClientError as error:
            if error.response["ResponseMetadata"]["HTTPStatusCode"] == 404:
                return None
            raise

    def compute_digest(self, key: str) -> bytes:
        digest = hashlib.sha256()
        with closing(self.client.get_object(Bucket=self.name, Key=key)["Body"]) as body:
            for chunk in body.iter_chunks(1 << 20):
                digest.update(chunk)
        return digest.digest()

    def visit_objects(self, prefix: str, visit: Callable[[str, str], None]) -> int:
        """Calls visit(key, etag) for each listed object. Prints each exception with its key, and returns their count."""
        object_count = failure_count = 0
        with ThreadPoolExecutor(THREAD_COUNT) as pool:
            for page in self.client.get_paginator("list_objects_v2").paginate(Bucket=self.name, Prefix=prefix):
                futures = {entry["Key"]: pool.submit(visit, entry["Key"], entry["ETag"].strip('"')) for entry in page.get("Contents", [])}
                object_count += len(futures)
                for key, future in futures.items():
                    if error := future.exception():
                        failure_count += 1
                        print(f"{key!a}: {type(error).__name__}: {error}", file=sys.stderr)
        print(f"{self.client.meta.endpoint_url}/{self.name}/{prefix}: {object_count} objects, {failure_count} failed")
        return failure_count


def copy_object(source: Bucket, destination: Bucket, key: str) -> None:
    response = source.client.get_object(Bucket=source.name, Key=key, ChecksumMode="ENABLED")
    # A retry of the upload must read the body again.
    with closing(response["Body"]) as body, SpooledTemporaryFile(PART_SIZE) as file:
        original = parse_description(response)
        shutil.copyfileobj(body, file)
        file.seek(0)
        upload_headers.set(original.headers | original.get_portable_checksums())
        if original.needs_multipart_upload():
            config = TransferConfig(multipart_threshold=PART_SIZE, multipart_chunksize=PART_SIZE, use_threads=False, preferred_transfer_client="classic")
            destination.client.upload_fileobj(file, destination.name, key, Config=config)
        else:
            destination.client.put_object(Bucket=destination.name, Key=key, Body=file)


def synchronize_object(source: Bucket, destination: Bucket, key: str, _listed_etag: str) -> None:
    original, copy = source.find_object(key), destination.find_object(key)
    if original is None:  # A client deleted it after the listing.
        return
    with suppress(source.client.exceptions.NoSuchKey):  # A client deleted it after the HEAD.
        if copy is None or original.list_differences(copy) or (original.etag != copy.etag and source.compute_digest(key) != destination.compute_digest(key)):
            copy_object(source, destination, key)


def delete_extra_object(source: Bucket, destination: Bucket, key: str, _listed_etag: str) -> None:
    if source.find_object(key) is None:
        destination.client.delete_object(Bucket=destination.name, Key=key)


def check_object(source: Bucket, destination: Bucket, key: str, listed_etag: str) -> None:
    original, copy = source.find_object(key), destination.find_object(key)
    if original is None or original.etag != listed_etag:
        raise CopyError(f"the source lists ETag {listed_etag!r}, but returns {original and original.etag!r}: a client still writes, or a proxy rewrites the path")
    if copy is None:
        raise CopyError("the destination lacks the key")
    differences = original.list_differences(copy)
    if source.compute_digest(key) != destination.compute_digest(key):
        differences.append("the bytes differ")
    if differences:
        raise CopyError("; ".join(differences))


def check_source_has_key(source: Bucket, _destination: Bucket, key: str, _listed_etag: str) -> None:
    if source.find_object(key) is None:
        raise CopyError("only the destination has the key")


def run_command() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=["sync", "check"], help="sync copies what differs, and deletes what the source lacks; check compares every header and byte")
    parser.add_argument("bucket")
    parser.add_argument("prefix", nargs="?", default="")
    arguments = parser.parse_args()
    for name in ("OLD_ENDPOINT", "OLD_ACCESS_KEY_ID", "OLD_SECRET_ACCESS_KEY", "AWS_ENDPOINT_URL"):
        if not os.environ.get(name):
            parser.error(f"the variable {name} is not set")
    if os.environ["OLD_ENDPOINT"] == os.environ["AWS_ENDPOINT_URL"]:
        parser.error(f"OLD_ENDPOINT and AWS_ENDPOINT_URL are both {os.environ['OLD_ENDPOINT']}")
    source = Bucket(
        arguments.bucket,
        endpoint_url=os.environ["OLD_ENDPOINT"],
        region_name=os.environ.get("OLD_REGION", "us-east-1"),
        aws_access_key_id=os.environ["OLD_ACCESS_KEY_ID"],
        aws_secret_access_key=os.environ["OLD_SECRET_ACCESS_KEY"],
    )
    destination = Bucket(arguments.bucket, endpoint_url=os.environ["AWS_ENDPOINT_URL"])
    visit_original, visit_copy = (synchronize_object, delete_extra_object) if arguments.command == "sync" else (check_object, check_source_has_key)
    # The source is listed first: HEAD gets 404 from an absent bucket too, which must not delete the copies.
    failure_count = source.visit_objects(arguments.prefix, partial(visit_original, source, destination))
    failure_count += destination.visit_objects(arguments.prefix, partial(visit_copy, source, destination))
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(run_command())
