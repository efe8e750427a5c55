"""Reads a dataset whose only file follows hundreds of deleted keys of one shard. pyarrow probes a directory with max-keys=1."""

import os

from pyarrow.fs import FileSelector, FileType, S3FileSystem

file_system = S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"])
assert file_system.get_file_info("data/t").type == FileType.Directory
assert [info.path for info in file_system.get_file_info(FileSelector("data/t"))] == ["data/t/recent"]
assert file_system.get_file_info("data/t/old").type == FileType.NotFound
