"""Writes the samples into the current folder. It needs pandas, pyarrow and duckdb."""

from decimal import Decimal

import duckdb
import pandas
import pyarrow as arrow
import pyarrow.parquet as parquet

WALLETS: dict[str, list] = {"id": [1, 2, 3], "currency": ["USD", "EUR", "USD"], "balance": [5, 7, 123456789]}
NOTES = {"id": [1, 2], "text": ["a", "b"], "remark": [None, None], "amount": [-5, None], "is_open": [True, False]}


def write(name, columns, **options):
    parquet.write_table(arrow.table(columns), f"{name}.parquet", store_schema=False, write_statistics=False, **options)


write("checksums", WALLETS, write_page_checksum=True)
write("plain", WALLETS, write_page_checksum=True, data_page_version="1.0", use_dictionary=False)
write("decimals", WALLETS | {"balance": arrow.array(map(Decimal, WALLETS["balance"]), arrow.decimal128(38, 0))})
write("negative_decimals", NOTES | {"amount": arrow.array([Decimal(-5), None], arrow.decimal128(20, 2))})
write("cents", WALLETS | {"balance": list(map(Decimal, ["5.00", "7.05", "1.00"]))})
write("large_floats", WALLETS | {"balance": [5.0, 7.0, 2.0**53]})
write("nanoseconds", WALLETS | {"balance": arrow.array([5, 7, 9], arrow.timestamp("ns"))})
pandas.DataFrame(WALLETS).iloc[[2, 0, 1]].to_parquet("pandas.parquet")
pandas.DataFrame(NOTES).set_index("id").to_parquet("floats.parquet")
wallets = arrow.table(WALLETS)
duckdb.sql("""copy (select balance::decimal(18, 3) as "BALANCE", id::decimal(9, 0) as "ID", currency as "Currency"
              from wallets) to 'duckdb.parquet'""")
