"""Checks TPC-C's consistency conditions (clause 3.3.2) on an export in Parquet: conditions.py FOLDER"""

import sys
from pathlib import Path

import duckdb

TABLES = ["warehouse", "district", "customer", "history", "new_order", "orders", "order_line", "item", "stock"]
DELIVERED = """(SELECT o_w_id w, o_d_id d, o_c_id c, sum(ol_amount) FILTER (ol_delivery_d IS NOT NULL) bought
    FROM orders JOIN order_line ON (o_w_id, o_d_id, o_id) = (ol_w_id, ol_d_id, ol_o_id) GROUP BY ALL)"""

# Each pair of queries must give the same rows.
CONDITIONS = {
    "1": ("SELECT w_id, w_ytd FROM warehouse", "SELECT d_w_id, sum(d_ytd) FROM district GROUP BY ALL"),
    "2, for orders": ("SELECT d_w_id, d_id, d_next_o_id - 1 FROM district", "SELECT o_w_id, o_d_id, max(o_id) FROM orders GROUP BY ALL"),
    "2, for new orders": (
        "SELECT d_w_id, d_id, d_next_o_id - 1 FROM district SEMI JOIN new_order ON d_w_id = no_w_id AND d_id = no_d_id",
        "SELECT no_w_id, no_d_id, max(no_o_id) FROM new_order GROUP BY ALL"),
    "3": ("SELECT no_w_id, no_d_id, max(no_o_id) - min(no_o_id) + 1 FROM new_order GROUP BY ALL",
          "SELECT no_w_id, no_d_id, count(*) FROM new_order GROUP BY ALL"),
    "4": ("SELECT o_w_id, o_d_id, sum(o_ol_cnt) FROM orders GROUP BY ALL", "SELECT ol_w_id, ol_d_id, count(*) FROM order_line GROUP BY ALL"),
    "5": ("SELECT o_w_id, o_d_id, o_id, o_c_id FROM orders WHERE o_carrier_id IS NULL", "FROM new_order"),
    "6": ("SELECT o_w_id, o_d_id, o_id, o_ol_cnt FROM orders", "SELECT ol_w_id, ol_d_id, ol_o_id, count(*) FROM order_line GROUP BY ALL"),
    "7": ("SELECT o_w_id, o_d_id, o_id, o_carrier_id IS NULL FROM orders",
          "SELECT DISTINCT ol_w_id, ol_d_id, ol_o_id, ol_delivery_d IS NULL FROM order_line"),
    "8": ("SELECT w_id, w_ytd FROM warehouse", "SELECT h_w_id, sum(h_amount) FROM history GROUP BY ALL"),
    "9": ("SELECT d_w_id, d_id, d_ytd FROM district", "SELECT h_w_id, h_d_id, sum(h_amount) FROM history GROUP BY ALL"),
    "10": ("SELECT c_w_id, c_d_id, c_id, c_balance FROM customer",
           f"""SELECT w, d, c, coalesce(bought, 0) - paid FROM {DELIVERED}
               NATURAL JOIN (SELECT h_c_w_id w, h_c_d_id d, h_c_id c, sum(h_amount) paid FROM history GROUP BY ALL)"""),
    # As the specification words it, this one holds only until the first delivery.
    "11": ("SELECT c_w_id, c_d_id, 2100 + sum(c_delivery_cnt) FROM customer GROUP BY ALL",
           """SELECT w, d, sum(n) FROM (SELECT o_w_id w, o_d_id d, 1 n FROM orders
              UNION ALL SELECT no_w_id, no_d_id, -1 FROM new_order) GROUP BY ALL"""),
    "12": ("SELECT c_w_id, c_d_id, c_id, c_balance + c_ytd_payment FROM customer", f"SELECT w, d, c, coalesce(bought, 0) FROM {DELIVERED}"),
    "of our own, for last orders": ("FROM last_order", "SELECT o_w_id, o_d_id, o_c_id, max(o_id) FROM orders GROUP BY ALL"),
    "of our own, for stock": (
        "SELECT s_w_id, s_i_id, s_ytd, s_order_cnt, s_remote_cnt FROM stock WHERE s_order_cnt > 0",
        """SELECT ol_supply_w_id, ol_i_id, sum(ol_quantity), count(*), count(*) FILTER (ol_w_id <> ol_supply_w_id)
           FROM order_line WHERE ol_o_id > 3000 GROUP BY ALL"""),
}


def open_export(folder: Path) -> duckdb.DuckDBPyConnection:
    database = duckdb.connect()
    database.sql("SET enable_progress_bar = false")
    for table in [*TABLES, "last_order"]:
        database.read_parquet(str(folder / f"{table}.parquet")).create_view(table)
    return database


def require_same(database: duckdb.DuckDBPyConnection, what: str, one: str, other: str) -> None:
    differing = f"(({one}) EXCEPT ALL ({other})) UNION ALL (({other}) EXCEPT ALL ({one}))"
    if rows := database.sql(f"SELECT COLUMNS(*)::text FROM ({differing}) ORDER BY ALL LIMIT 4").fetchall():
        raise SystemExit(f"{what} fails. These rows are on only one side: {rows}")


def check(folder: Path) -> int:
    """Returns how many orders there are."""
    database = open_export(folder)
    for name, (one, other) in CONDITIONS.items():
        require_same(database, f"Consistency condition {name}", one, other)
    return database.sql("SELECT count(*) FROM orders").fetchall()[0][0]


if __name__ == "__main__":
    print(f"The consistency conditions hold, with {check(Path(sys.argv[1]))} orders.")
