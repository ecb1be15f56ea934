-- The tables of src/tables.rs. Run it with psql, in the folder that `tpcc generate` wrote.
CREATE TABLE warehouse (w_id int, w_name text, w_street_1 text, w_street_2 text, w_city text, w_state text, w_zip text,
  w_tax numeric(4,4), w_ytd numeric(16,2)) WITH (fillfactor = 10);
CREATE TABLE district (d_w_id int, d_id int, d_name text, d_street_1 text, d_street_2 text, d_city text, d_state text, d_zip text,
  d_tax numeric(4,4), d_ytd numeric(16,2), d_next_o_id int) WITH (fillfactor = 10);
CREATE TABLE customer (c_w_id int, c_d_id int, c_id int, c_first text COLLATE "C", c_middle text, c_last text COLLATE "C",
  c_street_1 text, c_street_2 text, c_city text, c_state text, c_zip text, c_phone text, c_since timestamptz, c_credit text,
  c_credit_lim numeric(12,2), c_discount numeric(4,4), c_balance numeric(16,2), c_ytd_payment numeric(16,2),
  c_payment_cnt int, c_delivery_cnt int, c_data text) WITH (fillfactor = 80);
CREATE TABLE history (h_c_w_id int, h_c_d_id int, h_c_id int, h_id int, h_d_id int, h_w_id int, h_date timestamptz,
  h_amount numeric(6,2), h_data text);
CREATE TABLE new_order (no_w_id int, no_d_id int, no_o_id int, no_c_id int);
CREATE TABLE orders (o_w_id int, o_d_id int, o_id int, o_c_id int, o_entry_d timestamptz, o_carrier_id int, o_ol_cnt int,
  o_all_local int) WITH (fillfactor = 90);
CREATE TABLE order_line (ol_w_id int, ol_d_id int, ol_o_id int, ol_number int, ol_i_id int, ol_supply_w_id int,
  ol_delivery_d timestamptz, ol_quantity int, ol_amount numeric(6,2), ol_dist_info text) WITH (fillfactor = 80);
CREATE TABLE item (i_id int, i_im_id int, i_name text, i_price numeric(5,2), i_data text);
CREATE TABLE stock (s_w_id int, s_i_id int, s_quantity int, s_dist_01 text, s_dist_02 text, s_dist_03 text, s_dist_04 text,
  s_dist_05 text, s_dist_06 text, s_dist_07 text, s_dist_08 text, s_dist_09 text, s_dist_10 text,
  s_ytd int, s_order_cnt int, s_remote_cnt int, s_data text) WITH (fillfactor = 85);

\copy warehouse FROM warehouse.csv (FORMAT csv, HEADER match)
\copy district FROM district.csv (FORMAT csv, HEADER match)
\copy customer FROM customer.csv (FORMAT csv, HEADER match)
\copy history FROM history.csv (FORMAT csv, HEADER match)
\copy new_order FROM new_order.csv (FORMAT csv, HEADER match)
\copy orders FROM orders.csv (FORMAT csv, HEADER match)
\copy order_line FROM order_line.csv (FORMAT csv, HEADER match)
\copy item FROM item.csv (FORMAT csv, HEADER match)
\copy stock FROM stock.csv (FORMAT csv, HEADER match)

ALTER TABLE warehouse ADD PRIMARY KEY (w_id);
ALTER TABLE district ADD PRIMARY KEY (d_w_id, d_id);
ALTER TABLE customer ADD PRIMARY KEY (c_w_id, c_d_id, c_id);
ALTER TABLE new_order ADD PRIMARY KEY (no_w_id, no_d_id, no_o_id);
ALTER TABLE orders ADD PRIMARY KEY (o_w_id, o_d_id, o_id);
ALTER TABLE order_line ADD PRIMARY KEY (ol_w_id, ol_d_id, ol_o_id, ol_number);
ALTER TABLE item ADD PRIMARY KEY (i_id);
ALTER TABLE stock ADD PRIMARY KEY (s_w_id, s_i_id);
-- These begin with other columns than the primary keys do, so that the planner cannot confuse them.
CREATE INDEX ON customer (c_last, c_w_id, c_d_id, c_first, c_id);
CREATE INDEX ON orders (o_c_id, o_w_id, o_d_id, o_id);
VACUUM (FREEZE, ANALYZE);
