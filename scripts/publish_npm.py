#!/usr/bin/env python3
"""Publishes the npm package in the current directory to the bucket "registry". See docs/clients.md.

It uploads through AWS_ENDPOINT_URL, and names the tarball by NPM_ENDPOINT_URL, which is the address that installers use.
"""

import argparse
import base64
import hashlib
import json
import os
import re
import subprocess
import sys
import tarfile
from datetime import UTC, datetime
from pathlib import Path, PurePosixPath
from tempfile import TemporaryDirectory
from typing import Any

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

BUCKET = "registry"
VERSION_PATTERN = re.compile(r"([0-9]+)\.([0-9]+)\.([0-9]+)(-[0-9A-Za-z.-]+)?")
# npm takes 1.0.00 for 1.0.0, so such a version could replace a published one.
LEADING_ZERO_PATTERN = re.compile(r"(^|[.])0[0-9]+($|[.])")
# npm takes such a tag for a version or a range.
RANGE_PATTERN = re.compile(r"v?([0-9]+|[xX])((\.([0-9]+|[xX])){0,2}|(\.([0-9]+|[xX])){2}-.+)|.*[ *<=>^|~].*")


def add_derived_members(manifest: dict[str, Any], files: list[PurePosixPath]) -> None:
    """Adds what npm publish and a registry derive from a package's files. An installer reads it only from the index."""
    if PurePosixPath("npm-shrinkwrap.json") in files:
        manifest["_hasShrinkwrap"] = True
    if "bin" not in manifest and (directory := manifest.get("directories", {}).get("bin")):
        manifest["bin"] = {file.name: str(file) for file in files if file.is_relative_to(directory) and not file.name.startswith(".")}


def pack_package() -> tuple[bytes, dict[str, Any]]:
    """Returns the tarball and the manifest in it, which the package's scripts may have changed."""
    subprocess.run(["npm", "run", "--if-present", "prepublishOnly"], check=True)
    with TemporaryDirectory() as output_directory:
        subprocess.run(["npm", "pack", "--pack-destination", output_directory], check=True)
        paths = list(Path(output_directory).iterdir())
        if len(paths) != 1:
            sys.exit(f"npm pack wrote {len(paths)} tarballs, expected 1")
        with tarfile.open(paths[0]) as archive:
            manifest_file = archive.extractfile("package/package.json")
            assert manifest_file is not None
            manifest = json.load(manifest_file)
            add_derived_members(manifest, [PurePosixPath(member.name).relative_to("package") for member in archive if member.isfile()])
            return paths[0].read_bytes(), manifest


def is_higher_release(version: str, latest: str) -> bool:
    """Returns True if version is no prerelease, and follows latest, which may be a prerelease or empty."""
    new, old = VERSION_PATTERN.fullmatch(version), VERSION_PATTERN.fullmatch(latest)
    if new is None or new[4]:
        return False
    return old is None or (*map(int, new.group(1, 2, 3)), True) > (*map(int, old.group(1, 2, 3)), not old[4])


def add_version(client: Any, manifest: dict[str, Any], tag: str | None) -> dict[str, str]:
    """Adds manifest to its package's index with a conditional write, and returns the index's tags."""
    name, version, key = manifest["name"], manifest["version"], f"npm/{manifest['name']}"
    while True:
        try:
            current = client.get_object(Bucket=BUCKET, Key=key)
            index, condition = json.load(current["Body"]), {"IfMatch": current["ETag"]}
        except client.exceptions.NoSuchKey:
            index, condition = {"name": name, "versions": {}, "dist-tags": {}}, {"IfNoneMatch": "*"}
        if version in index["versions"]:
            sys.exit(f"{name}@{version} is already published")
        index["versions"][version] = manifest
        index.setdefault("time", {})[version] = datetime.now(UTC).isoformat(timespec="milliseconds")
        tags: dict[str, str] = index["dist-tags"]
        if tag:
            tags[tag] = version
        elif is_higher_release(version, tags.get("latest", "")):
            tags["latest"] = version
        try:
            # Without Cache-Control, npm reuses an index for a tenth of its age.
            client.put_object(Bucket=BUCKET, Key=key, Body=json.dumps(index).encode(), ContentType="application/json", CacheControl="no-cache", **condition)
            return tags
        except ClientError as error:
            if error.response["Error"]["Code"] not in ("PreconditionFailed", "NoSuchKey"):
                raise


def publish_package() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--tag", help="the tag to set; the default is publishConfig.tag, or else latest if this is a higher release")
    arguments = parser.parse_args()
    for name in ("AWS_ENDPOINT_URL", "NPM_ENDPOINT_URL"):
        if not os.environ.get(name):
            parser.error(f"the variable {name} is not set")
    tarball, manifest = pack_package()
    if manifest.get("private"):
        sys.exit(f"{manifest['name']} is marked as private in package.json")
    # As for npm publish, build metadata is no part of a version.
    manifest["version"] = manifest["version"].removeprefix("v").partition("+")[0]
    if not VERSION_PATTERN.fullmatch(manifest["version"]) or LEADING_ZERO_PATTERN.search(manifest["version"].replace("-", ".", 1)):
        sys.exit(f"version {manifest['version']!r} in package.json is not a semantic version")
    tag = arguments.tag or manifest.get("publishConfig", {}).get("tag")
    if tag and RANGE_PATTERN.fullmatch(tag):
        sys.exit(f"tag {tag!r} is a version range, so npm could not install it")

    client = boto3.client("s3", config=Config(s3={"addressing_style": "path"}, retries={"mode": "standard", "max_attempts": 9}))
    key = f"tarballs/{hashlib.sha256(tarball).hexdigest()}.tgz"
    client.put_object(Bucket=BUCKET, Key=key, Body=tarball)
    manifest["dist"] = {
        "tarball": f"{os.environ['NPM_ENDPOINT_URL'].rstrip('/')}/{BUCKET}/{key}",
        "integrity": "sha512-" + base64.b64encode(hashlib.sha512(tarball).digest()).decode(),
    }
    tags = add_version(client, manifest, tag)
    print(f"published {manifest['name']}@{manifest['version']}; the tags are {json.dumps(tags)}")


if __name__ == "__main__":
    try:
        publish_package()
    except (BotoCoreError, ClientError, subprocess.CalledProcessError) as failure:
        sys.exit(str(failure))
