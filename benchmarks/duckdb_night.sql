-- The night in DuckDB, from trades/*.csv.zst and ../opening.csv to closing.csv and export/*.parquet in the working directory.
-- Unlike the replay, it checks neither keys nor order, and stores one copy without synchronising it.
SET enable_progress_bar = false;

CREATE TEMPORARY TABLE input_rows AS
SELECT trade_id, time, account, symbol, CASE side WHEN 'buy' THEN quantity ELSE -quantity END AS quantity, price, venue,
       status = 'Trade Cancel' AS is_cancellation, filename AS source_file
FROM read_csv('trades/*.csv.zst', header = true, auto_detect = false, filename = true, columns = {
  trade_id: 'VARCHAR', time: 'TIMESTAMP_NS', account: 'VARCHAR', symbol: 'VARCHAR', side: 'VARCHAR',
  quantity: 'INTEGER', price: 'DECIMAL(9, 2)', venue: 'VARCHAR', status: 'VARCHAR'});

SET preserve_insertion_order = false;

CREATE TEMPORARY TABLE opening_books AS
SELECT account, symbol, position::BIGINT AS opening_position, cash::DECIMAL(18, 2) AS opening_cash
FROM read_csv('../opening.csv', all_varchar = true);

CREATE TEMPORARY VIEW trades AS
SELECT input_rows.rowid AS source_row, * FROM input_rows
ANTI JOIN (SELECT trade_id, venue FROM input_rows WHERE is_cancellation) USING (trade_id, venue);

COPY (
  SELECT source_file, source_row, trade_id AS key, time, account, symbol, quantity, price,
         coalesce(opening_position, 0) + sum(quantity) OVER book AS position,
         coalesce(opening_cash, 0) - sum(quantity * price) OVER book AS cash
  FROM trades LEFT JOIN opening_books USING (account, symbol)
  WINDOW book AS (PARTITION BY account, symbol ORDER BY source_row ROWS UNBOUNDED PRECEDING)
) TO 'export' (FORMAT parquet, PER_THREAD_OUTPUT);

COPY (
  SELECT account, symbol, sum(quantity) AS position, sum(payment) AS cash
  FROM (SELECT account, symbol, quantity, -quantity * price AS payment FROM trades UNION ALL FROM opening_books)
  GROUP BY ALL
) TO 'closing.csv';
