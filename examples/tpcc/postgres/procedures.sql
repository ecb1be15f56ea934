-- The five transactions, with the arguments and results of src/transactions.rs.
-- They are written for READ COMMITTED, and lock the rows that they change.

-- An order names each item once.
CREATE PROCEDURE new_order(w int, d int, c int, at timestamptz, items int[], suppliers int[], quantities int[], OUT result json)
LANGUAGE plpgsql AS $$
DECLARE o int; factor numeric; tax numeric; district_tax numeric; found_lines int; amounts numeric; letters text;
BEGIN
  SELECT w_tax, 1 - c_discount INTO tax, factor FROM warehouse, customer WHERE w_id = w AND (c_w_id, c_d_id, c_id) = (w, d, c);
  UPDATE district SET d_next_o_id = d_next_o_id + 1 WHERE (d_w_id, d_id) = (w, d) RETURNING d_next_o_id - 1, d_tax INTO o, district_tax;
  INSERT INTO orders VALUES (w, d, o, c, at, NULL, cardinality(items), (w = ALL (suppliers))::int);
  INSERT INTO new_order VALUES (w, d, o, c);
  WITH wanted AS MATERIALIZED (
    -- Stock is locked in one order, so that no two orders wait for each other.
    SELECT * FROM unnest(items, suppliers, quantities) WITH ORDINALITY line (i_id, supplier, quantity, number)
    JOIN item USING (i_id) ORDER BY supplier, i_id
  ), taken AS (
    UPDATE stock SET s_quantity = s_quantity - quantity + CASE WHEN s_quantity >= quantity + 10 THEN 0 ELSE 91 END,
      s_ytd = s_ytd + quantity, s_order_cnt = s_order_cnt + 1, s_remote_cnt = s_remote_cnt + (supplier <> w)::int
    FROM wanted WHERE (s_w_id, s_i_id) = (supplier, i_id)
    RETURNING number, i_id, supplier, quantity, quantity * i_price AS amount,
      CASE d WHEN 1 THEN s_dist_01 WHEN 2 THEN s_dist_02 WHEN 3 THEN s_dist_03 WHEN 4 THEN s_dist_04 WHEN 5 THEN s_dist_05
        WHEN 6 THEN s_dist_06 WHEN 7 THEN s_dist_07 WHEN 8 THEN s_dist_08 WHEN 9 THEN s_dist_09 ELSE s_dist_10 END AS info,
      CASE WHEN i_data LIKE '%ORIGINAL%' AND s_data LIKE '%ORIGINAL%' THEN 'B' ELSE 'G' END AS letter
  ), inserted AS (
    INSERT INTO order_line SELECT w, d, o, number, i_id, supplier, NULL, quantity, amount, info FROM taken
  )
  SELECT count(*), sum(amount), string_agg(letter, '' ORDER BY number) INTO found_lines, amounts, letters FROM taken;
  IF found_lines < cardinality(items) THEN
    ROLLBACK;
    result := '{"reason":"unknown_item"}';
    RETURN;
  END IF;
  amounts := amounts * factor * (1 + tax + district_tax);
  -- Half a cent goes to the even neighbour.
  result := json_build_object('o_id', o, 'brand_generic', letters,
    'total', (CASE WHEN amounts % 0.02 = 0.005 THEN trunc(amounts, 2) ELSE round(amounts, 2) END)::text);
END $$;

CREATE FUNCTION middle_namesake(w int, d int, last text) RETURNS int LANGUAGE plpgsql STABLE AS $$
DECLARE ids int[] := ARRAY(SELECT c_id FROM customer WHERE (c_w_id, c_d_id, c_last) = (w, d, last) ORDER BY c_first, c_id);
BEGIN
  RETURN ids[(cardinality(ids) + 1) / 2];
END $$;

CREATE FUNCTION payment(w int, d int, cw int, cd int, c int, last text, amount numeric, at timestamptz) RETURNS json
LANGUAGE plpgsql AS $$
DECLARE warehouse_name text; district_name text; balance numeric; payments int;
BEGIN
  c := coalesce(c, middle_namesake(cw, cd, last));
  UPDATE customer SET c_balance = c_balance - amount, c_ytd_payment = c_ytd_payment + amount, c_payment_cnt = c_payment_cnt + 1,
    c_data = CASE c_credit WHEN 'BC' THEN left(concat_ws(' ', c, cd, cw, d, w, amount, c_data), 500) ELSE c_data END
  WHERE (c_w_id, c_d_id, c_id) = (cw, cd, c) RETURNING c_balance, c_payment_cnt INTO balance, payments;
  -- The busiest rows are locked last.
  UPDATE district SET d_ytd = d_ytd + amount WHERE (d_w_id, d_id) = (w, d) RETURNING d_name INTO district_name;
  UPDATE warehouse SET w_ytd = w_ytd + amount WHERE w_id = w RETURNING w_name INTO warehouse_name;
  INSERT INTO history VALUES (cw, cd, c, payments, d, w, at, amount, warehouse_name || '    ' || district_name);
  RETURN json_build_object('c_id', c, 'c_balance', balance::text);
END $$;

CREATE FUNCTION order_status(w int, d int, c int, last text) RETURNS json LANGUAGE plpgsql STABLE AS $$
DECLARE o int; carrier int; balance numeric;
BEGIN
  c := coalesce(c, middle_namesake(w, d, last));
  SELECT c_balance INTO balance FROM customer WHERE (c_w_id, c_d_id, c_id) = (w, d, c);
  SELECT o_id, o_carrier_id INTO o, carrier FROM orders WHERE (o_w_id, o_d_id, o_c_id) = (w, d, c) ORDER BY o_id DESC LIMIT 1;
  RETURN json_build_object('c_id', c, 'c_balance', balance::text, 'o_id', o, 'o_carrier_id', carrier, 'lines', (
    SELECT json_agg(json_build_array(ol_i_id, ol_supply_w_id, ol_quantity, ol_amount::text) ORDER BY ol_number)
    FROM order_line WHERE (ol_w_id, ol_d_id, ol_o_id) = (w, d, o)));
END $$;

CREATE FUNCTION delivery(w int, carrier int, at timestamptz) RETURNS json LANGUAGE plpgsql AS $$
DECLARE o int; c int; delivered int[] := '{}';
BEGIN
  FOR d IN 1..10 LOOP
    DELETE FROM new_order WHERE (no_w_id, no_d_id) = (w, d) AND no_o_id = (
      SELECT no_o_id FROM new_order WHERE (no_w_id, no_d_id) = (w, d) ORDER BY no_o_id LIMIT 1 FOR UPDATE SKIP LOCKED)
    RETURNING no_o_id INTO o;
    delivered := delivered || o;
    CONTINUE WHEN o IS NULL;
    UPDATE orders SET o_carrier_id = carrier WHERE (o_w_id, o_d_id, o_id) = (w, d, o) RETURNING o_c_id INTO c;
    WITH lines AS (UPDATE order_line SET ol_delivery_d = at WHERE (ol_w_id, ol_d_id, ol_o_id) = (w, d, o) RETURNING ol_amount)
    UPDATE customer SET c_balance = c_balance + (SELECT sum(ol_amount) FROM lines), c_delivery_cnt = c_delivery_cnt + 1
    WHERE (c_w_id, c_d_id, c_id) = (w, d, c);
  END LOOP;
  RETURN json_build_object('o_ids', delivered);
END $$;

CREATE FUNCTION stock_level(w int, d int, threshold int) RETURNS json LANGUAGE plpgsql STABLE AS $$
DECLARE next_order int := (SELECT d_next_o_id FROM district WHERE (d_w_id, d_id) = (w, d));
BEGIN
  RETURN json_build_object('low_stock', (
    SELECT count(*) FROM stock WHERE s_w_id = w AND s_quantity < threshold AND s_i_id = ANY (ARRAY(
      SELECT ol_i_id FROM order_line WHERE (ol_w_id, ol_d_id) = (w, d) AND ol_o_id BETWEEN next_order - 20 AND next_order - 1))));
END $$;

-- What follows only makes pgbench's inputs, as src/bench.rs does.

CREATE FUNCTION within(low int, high int) RETURNS int LANGUAGE sql RETURN low + floor(random() * (high - low + 1))::int;
CREATE FUNCTION skewed(a int, c int, low int, high int) RETURNS int LANGUAGE sql
  RETURN ((within(0, a) | within(low, high)) + c) % (high - low + 1) + low;
CREATE FUNCTION other_than(w int, warehouses int) RETURNS int LANGUAGE sql
  RETURN (w - 1 + within(1, greatest(warehouses - 1, 1))) % warehouses + 1;
-- NULL, for a look-up by name, three times in five.
CREATE FUNCTION customer_number() RETURNS int LANGUAGE sql RETURN CASE WHEN random() < 0.4 THEN skewed(1023, 259, 1, 3000) END;

CREATE FUNCTION name_to_find() RETURNS text LANGUAGE plpgsql AS $$
DECLARE n int := skewed(255, 223, 0, 999); syllables text[] := '{BAR,OUGHT,ABLE,PRI,PRES,ESE,ANTI,CALLY,ATION,EING}';
BEGIN
  RETURN syllables[n / 100 + 1] || syllables[n / 10 % 10 + 1] || syllables[n % 10 + 1];
END $$;

-- `remote` is the percentage of `tpcc bench --remote-orders`, or negative for the specification's shares.
CREATE PROCEDURE random_new_order(w int, warehouses int, remote int, OUT result json) LANGUAGE plpgsql AS $$
DECLARE lines int := within(5, 15); items int[] := '{}'; suppliers int[]; quantities int[]; i int; is_remote bool;
BEGIN
  WHILE cardinality(items) < lines LOOP
    i := skewed(8191, 7911, 1, 100000);
    CONTINUE WHEN i = ANY (items);
    is_remote := CASE WHEN remote < 0 THEN random() < 0.01 ELSE items = '{}' AND random() * 100 < remote END;
    items := items || i;
    suppliers := suppliers || CASE WHEN is_remote THEN other_than(w, warehouses) ELSE w END;
    quantities := quantities || within(1, 10);
  END LOOP;
  IF random() < 0.01 THEN items[lines] := 100001; END IF;
  CALL new_order(w, within(1, 10), skewed(1023, 259, 1, 3000), now(), items, suppliers, quantities, result);
END $$;
