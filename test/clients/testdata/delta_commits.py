"""Appends to one Delta table from racing threads, and checks that each row is committed once."""

import os
from concurrent.futures import ThreadPoolExecutor

import pyarrow
from deltalake import DeltaTable
from snippet import STORAGE_OPTIONS, append_rows

TABLE_URI = "s3://data/table"
ROW_COUNT = 17


def append_row(number: int) -> None:
    append_rows(TABLE_URI, pyarrow.table({"number": [number]}))


append_row(0)
with ThreadPoolExecutor(4) as pool:
    list(pool.map(append_row, range(1, ROW_COUNT)))
table = DeltaTable(TABLE_URI, storage_options=STORAGE_OPTIONS)
assert table.version() == ROW_COUNT - 1, table.version()
assert sorted(table.to_pyarrow_table()["number"].to_pylist()) == list(range(ROW_COUNT))
# The library's threads can abort the interpreter during a normal exit.
os._exit(0)
