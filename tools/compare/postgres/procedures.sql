-- Runs a batch of events by Tallyway's rules 2 to 10, in one transaction.
--
-- Wallets are locked first, in the order of their ids. Nearly every batch touches the busiest merchants and the FX
-- positions, so locking those as early would run one batch at a time. They are read without a lock instead, and each
-- gets one update at the end. Their CHECK constraints fail a batch that would overdraw one, and the client repeats it.
-- So money is safe, but a rejection or a merchant's reported balance may rest on a balance that has since changed.
CREATE FUNCTION run_events(
  ids bytea[], payments bytea[], kinds text[], days bigint[],
  payers bigint[], payer_currencies bigint[], amounts bigint[],
  payees bigint[], payee_currencies bigint[], credits bigint[],
  OUT statuses text[], OUT balances bigint[]
) LANGUAGE plpgsql AS $$
DECLARE
  wallet_ids bigint[]; wallet_places tid[]; wallet_currencies int[]; wallet_balances bigint[];
  wallet_limits bigint[]; wallet_days int[]; wallet_spent bigint[];
  merchant_ids bigint[]; merchant_currencies int[]; merchant_balances bigint[]; merchants_before bigint[];
  fx_room bigint[]; fx_before bigint[];
  source int; target int; is_refund boolean; crosses boolean; funds bigint; spent_today bigint; refundable bigint; verdict text;
BEGIN
  FOR i IN 1..cardinality(ids) LOOP
    IF kinds[i] = 'refund' THEN merchant_ids := merchant_ids || payers[i]; ELSE wallet_ids := wallet_ids || payers[i]; END IF;
    IF kinds[i] = 'payment' THEN merchant_ids := merchant_ids || payees[i]; ELSE wallet_ids := wallet_ids || payees[i]; END IF;
  END LOOP;
  SELECT array_agg(id), array_agg(ctid), array_agg(currency), array_agg(balance), array_agg(daily_limit), array_agg(day), array_agg(spent)
    INTO wallet_ids, wallet_places, wallet_currencies, wallet_balances, wallet_limits, wallet_days, wallet_spent
    FROM (SELECT ctid, * FROM wallets WHERE id = ANY (wallet_ids) ORDER BY id FOR NO KEY UPDATE) AS locked;
  SELECT array_agg(id), array_agg(currency), array_agg(balance) INTO merchant_ids, merchant_currencies, merchant_balances
    FROM merchants WHERE id = ANY (merchant_ids);
  IF payer_currencies <> payee_currencies THEN
    SELECT array_agg(position - floor ORDER BY currency) INTO fx_room FROM fx_positions;
  END IF;
  merchants_before := merchant_balances;
  fx_before := fx_room;

  FOR i IN 1..cardinality(ids) LOOP
    is_refund := kinds[i] = 'refund';
    crosses := payer_currencies[i] <> payee_currencies[i];
    source := array_position(CASE WHEN is_refund THEN merchant_ids ELSE wallet_ids END, payers[i]);
    target := array_position(CASE WHEN kinds[i] = 'payment' THEN merchant_ids ELSE wallet_ids END, payees[i]);
    IF is_refund THEN
      funds := merchant_balances[source];
      -- The lock on its wallet protects the payment too.
      SELECT credited - refunded INTO refundable FROM entries WHERE id = encode(payments[i], 'hex')::uuid
        AND kind = 'payment' AND status = 'applied' AND payer = payees[i] AND payee = payers[i];
    ELSE
      funds := wallet_balances[source];
      spent_today := CASE WHEN days[i] > wallet_days[source] THEN 0 ELSE wallet_spent[source] END;
    END IF;
    verdict := CASE
      WHEN kinds[i] = 'transfer' AND payers[i] = payees[i] THEN 'same_account'
      WHEN source IS NULL OR target IS NULL THEN 'unknown_account'
      WHEN payer_currencies[i] <> CASE WHEN is_refund THEN merchant_currencies[source] ELSE wallet_currencies[source] END
        OR payee_currencies[i] <> CASE WHEN kinds[i] = 'payment' THEN merchant_currencies[target] ELSE wallet_currencies[target] END
        THEN 'currency_mismatch'
      WHEN is_refund AND refundable IS NULL THEN 'unknown_payment'
      WHEN is_refund AND refundable < amounts[i] THEN 'refund_exceeds_payment'
      WHEN funds < amounts[i] THEN 'insufficient_funds'
      WHEN NOT is_refund AND spent_today + amounts[i] > wallet_limits[source] THEN 'limit_exceeded'
      WHEN crosses AND fx_room[payee_currencies[i]] < credits[i] THEN 'fx_unavailable'
      ELSE 'applied' END;
    INSERT INTO entries VALUES (encode(ids[i], 'hex')::uuid, payers[i], payees[i], amounts[i], credits[i], 0, kinds[i], verdict)
      ON CONFLICT DO NOTHING;
    statuses[i] := CASE WHEN FOUND THEN verdict ELSE 'duplicate' END;
    balances[i] := CASE WHEN statuses[i] = 'applied' THEN funds - amounts[i] END;
    CONTINUE WHEN balances[i] IS NULL;

    IF is_refund THEN
      merchant_balances[source] := balances[i];
      UPDATE entries SET refunded = refunded + amounts[i] WHERE id = encode(payments[i], 'hex')::uuid;
    ELSE
      wallet_balances[source] := balances[i];
      wallet_spent[source] := spent_today + amounts[i];
      wallet_days[source] := greatest(wallet_days[source], days[i]);
    END IF;
    IF kinds[i] = 'payment' THEN
      merchant_balances[target] := merchant_balances[target] + credits[i];
    ELSE
      wallet_balances[target] := wallet_balances[target] + credits[i];
    END IF;
    IF crosses THEN
      fx_room[payer_currencies[i]] := fx_room[payer_currencies[i]] + amounts[i];
      fx_room[payee_currencies[i]] := fx_room[payee_currencies[i]] - credits[i];
    END IF;
  END LOOP;

  UPDATE wallets SET balance = changed.balance, day = changed.day, spent = changed.spent
    FROM unnest(wallet_places, wallet_balances, wallet_days, wallet_spent) AS changed (place, balance, day, spent)
    WHERE wallets.ctid = changed.place;
  UPDATE merchants SET balance = balance + gain
    FROM (SELECT id, after - before AS gain FROM unnest(merchant_ids, merchants_before, merchant_balances) AS read (id, before, after)
          WHERE after <> before ORDER BY id) AS changed
    WHERE merchants.id = changed.id;
  FOR i IN 1..coalesce(cardinality(fx_room), 0) LOOP
    CONTINUE WHEN fx_room[i] = fx_before[i];
    UPDATE fx_positions SET position = position + fx_room[i] - fx_before[i] WHERE currency = i;
  END LOOP;
END $$
-- Only a nested loop locks the merchants in the order of their ids, and a plan made for an empty `entries` must not scan it.
SET enable_hashjoin = off SET enable_mergejoin = off SET enable_bitmapscan = off SET enable_seqscan = off;
