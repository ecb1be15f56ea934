-- Tallyway's tables. A wallet's limit is in the wallet's own row, which saves an update for each event.
-- Currencies are numbered from 1. The accounts get their primary keys once they are loaded.
CREATE TABLE wallets (
  id bigint NOT NULL, balance bigint NOT NULL CHECK (balance >= 0),
  daily_limit bigint NOT NULL, spent bigint NOT NULL DEFAULT 0, day int NOT NULL DEFAULT 0, currency int NOT NULL
) WITH (fillfactor = 85);
CREATE TABLE merchants (
  id bigint NOT NULL, balance bigint NOT NULL CHECK (balance >= 0), currency int NOT NULL
) WITH (fillfactor = 30);
CREATE TABLE fx_positions (
  currency int PRIMARY KEY, position bigint NOT NULL, floor bigint NOT NULL DEFAULT 0, CHECK (position >= floor)
) WITH (fillfactor = 10);
CREATE TABLE entries (
  id uuid PRIMARY KEY, payer bigint NOT NULL, payee bigint NOT NULL, amount bigint NOT NULL, credited bigint NOT NULL,
  refunded bigint NOT NULL, kind text NOT NULL, status text NOT NULL
) WITH (fillfactor = 95);
