#!/usr/bin/env python3
"""Publishes a wheel to the package index in the bucket "registry", through AWS_ENDPOINT_URL. See docs/clients.md."""

import argparse
import html
import os
import re
import sys
from pathlib import Path
from typing import Any
from urllib.parse import quote

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

BUCKET = "registry"
WHEEL_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.]*(-[^-]+){4,5}\.whl")
# The canonical version of PEP 440 and a build tag without leading zeros, in a name from normalize_wheel_name. No two such names are equal for pip.
CANONICAL_PATTERN = re.compile(
    r"[^-]+-([1-9][0-9]*!)?[0-9]+(\.[0-9]+)*((a|b|rc)[0-9]+)?(\.post[0-9]+)?(\.dev[0-9]+)?(\+[a-z0-9]+(\.[a-z0-9]+)*)?"
    r"(-(0|[1-9][0-9]*)([a-z_.][a-z0-9_.]*)?)?(-[a-z0-9_.]+){3}\.whl"
)


def put_conditionally(client: Any, key: str, body: bytes, **parameters: str) -> bool:
    """Returns False if the condition among parameters failed."""
    try:
        client.put_object(Bucket=BUCKET, Key=key, Body=body, **parameters)
    except ClientError as error:
        if error.response["Error"]["Code"] in ("PreconditionFailed", "NoSuchKey"):
            return False
        raise
    return True


def list_names(client: Any, prefix: str) -> list[str]:
    listing = client.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, Prefix=prefix, Delimiter="/")
    return [entry["Key"].removeprefix(prefix) for page in listing for entry in page.get("Contents", []) if entry["Key"] != prefix]


def normalize_wheel_name(name: str) -> str:
    """Returns one name for the spellings that pip does not distinguish, such as My.Demo-1.0.0 and my_demo-1."""
    project, version, *tags = name.lower().removesuffix(".whl").split("-")
    tags[-3:] = [".".join(sorted(set(tag.split(".")))) for tag in tags[-3:]]
    public, separator, local = version.partition("+")
    # In a local version, only a segment of digits is a number: +g01 and +g1 differ.
    version = re.sub(r"(?<![0-9])0+(?=[0-9])", "", public) + separator + re.sub(r"\b0+(?=[0-9]+\b)", "", local)
    version = re.sub(r"^((?:[0-9]+!)?[0-9]+(?:\.[0-9]+)*?)(?:\.0)+(?!\.?[0-9])", r"\1", version)
    return "-".join((re.sub(r"[_.]+", "_", project), version, *tags)) + ".whl"


def is_canonical_name(name: str) -> bool:
    return CANONICAL_PATTERN.fullmatch(normalize_wheel_name(name)) is not None


def parse_release(name: str) -> list[int]:
    """Returns the release numbers of a wheel's version without trailing zeros, which all spellings of that version share."""
    release = re.match(r"[^0-9]*([0-9.]*)", name.split("-")[1].rpartition("!")[2])
    assert release is not None
    return [int(number) for number in re.sub(r"(\.0*)+$", "", release[1]).split(".") if number]


def reserve_name(client: Any, prefix: str, name: str) -> str:
    """Returns the first spelling of name that was published or reserved under prefix, which may be name itself."""
    normalized = normalize_wheel_name(name)
    for listed in filter(WHEEL_PATTERN.fullmatch, list_names(client, prefix)):
        if normalize_wheel_name(listed) == normalized:
            return listed
        if not is_canonical_name(listed) and parse_release(listed) == parse_release(name):
            sys.exit(f"{name} may replace the published {listed}, whose name is not canonical; choose another release number")
    key = f"{prefix}names/{normalized}"
    put_conditionally(client, key, name.encode(), IfNoneMatch="*")
    return str(client.get_object(Bucket=BUCKET, Key=key)["Body"].read().decode())


def write_page(client: Any, prefix: str) -> None:
    """Lists the files under prefix on the page with that key. The ETag is read before the listing, so no other publisher's link is lost."""
    while True:
        try:
            condition = {"IfMatch": client.get_object(Bucket=BUCKET, Key=prefix)["ETag"]}
        except client.exceptions.NoSuchKey:
            condition = {"IfNoneMatch": "*"}
        links = "".join(f'<a href="{quote(name)}">{html.escape(name)}</a>\n' for name in list_names(client, prefix))
        if put_conditionally(client, prefix, f"<!DOCTYPE html>\n{links}".encode(), ContentType="text/html", CacheControl="no-cache", **condition):
            return


def publish_wheel() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("wheel", type=Path)
    path = parser.parse_args().wheel
    if not os.environ.get("AWS_ENDPOINT_URL"):
        parser.error("the variable AWS_ENDPOINT_URL is not set")
    if not WHEEL_PATTERN.fullmatch(path.name):
        parser.error(f"{path.name!r} is not the name of a wheel, expected PROJECT-VERSION-PYTHON-ABI-PLATFORM.whl")
    if not is_canonical_name(path.name):
        parser.error(f"{path.name!r} is not canonical, expected a version such as 1.0, 1.0rc1 or 1.0.post1.dev2+local.3, and a build tag without leading zeros")
    prefix = f"simple/{normalize_wheel_name(path.name).partition('-')[0].replace('_', '-')}/"
    body = path.read_bytes()

    client = boto3.client("s3", config=Config(s3={"addressing_style": "path"}, retries={"mode": "standard", "max_attempts": 9}))
    key = prefix + reserve_name(client, prefix, path.name)
    if not put_conditionally(client, key, body, IfNoneMatch="*") and client.get_object(Bucket=BUCKET, Key=key)["Body"].read() != body:
        sys.exit(f"{path.name} is already published with other bytes")
    write_page(client, prefix)
    print(f"published {BUCKET}/{key}")


if __name__ == "__main__":
    try:
        publish_wheel()
    except (BotoCoreError, ClientError, OSError) as failure:
        sys.exit(str(failure))
