"""Saves orders.csv as DuckDB, pyarrow and pandas do. Run it in this folder, with those three installed."""

import json
from typing import Any

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq


def retyped(table: Any, **types: Any) -> Any:
    return table.cast(pa.schema([(it.name, types.get(it.name, it.type)) for it in table.schema]))


duckdb.sql("""
    SET TimeZone = 'Etc/GMT+5';
    CREATE TABLE orders AS SELECT
        customer::UUID AS customer, placed::TIMESTAMPTZ AS placed, total::DECIMAL(18, 3) AS total,
        serial::DECIMAL(38, 0) AS serial, change::DECIMAL(38, 0) AS change, unhex(digest[3:]) AS digest,
        lines::JSON::STRUCT(tags VARCHAR[], price DECIMAL(9, 4))[] AS lines,
        address::JSON::STRUCT(city VARCHAR, since TIMESTAMPTZ) AS address
    FROM read_csv('orders.csv', all_varchar = true);
    COPY orders TO 'duckdb.parquet';
    COPY (SELECT * REPLACE (placed::TIMESTAMP AS placed) FROM orders) TO 'zoneless.parquet';
    COPY (
        SELECT * REPLACE ('\\x' || hex(digest) AS digest, to_json(lines) AS lines, to_json(address) AS address)
        FROM orders
    ) TO 'duckdb.csv';
""")
orders = duckdb.sql("FROM orders").to_arrow_table()
pq.write_table(retyped(orders, placed=pa.timestamp("ns", "UTC")), "nanos.parquet", use_compliant_nested_type=False)
with_floats = retyped(retyped(orders, total=pa.string()), total=pa.float64())
pq.write_table(with_floats, "int96.parquet", use_deprecated_int96_timestamps=True)

frame = with_floats.to_pandas()
frame["digest"] = [None if it is None else "\\x" + it.hex() for it in orders["digest"].to_pylist()]
for name in ("lines", "address"):
    frame[name] = [json.dumps(it, default=str) for it in orders[name].to_pylist()]
frame.to_csv("pandas.csv")
