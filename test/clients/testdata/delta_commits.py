"""Appends to one Delta table from racing threads, and checks that each row is committed once."""

import os
from concurrent.futures import ThreadPoolExecutor

import pyarrow
from deltalake import CommitProperties, DeltaTable, write_deltalake

TABLE_URI = "s3://cache/table"
STORAGE_OPTIONS = {"allow_http": "true", "conditional_put": "etag"}
ROW_COUNT = 17


def append_row(number: int) -> None:
    properties = CommitProperties(max_commit_retries=100)
    rows = pyarrow.table({"number": [number]})
    write_deltalake(TABLE_URI, rows, mode="append", storage_options=STORAGE_OPTIONS, commit_properties=properties)


append_row(0)
with ThreadPoolExecutor(4) as pool:
    list(pool.map(append_row, range(1, ROW_COUNT)))
table = DeltaTable(TABLE_URI, storage_options=STORAGE_OPTIONS)
assert table.version() == ROW_COUNT - 1, table.version()
assert sorted(table.to_pyarrow_table()["number"].to_pylist()) == list(range(ROW_COUNT))
# The library's threads can abort the interpreter during a normal exit.
os._exit(0)
