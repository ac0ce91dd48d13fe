"""Parquet trade files that PyArrow and DuckDB write. Usage: test_input.py PATH_OF_RANKSCAN"""
import csv
import datetime
import pathlib
import random
import re
import subprocess
import sys
import tempfile
import unittest
import uuid
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

COMMAND = None
START = datetime.datetime(2031, 3, 14, 9, 30)


def make_trades(row_count, seed=1):
    generator = random.Random(seed)
    return {
        "trade_id": list(range(row_count)),
        "time": [START + datetime.timedelta(microseconds=1500 * row) for row in range(row_count)],
        "symbol": [generator.choice(["ACME", "BRK,B", 'Q"X"', "Müller"]) for _ in range(row_count)],
        "side": [generator.choice(["buy", "sell"]) for _ in range(row_count)],
        "quantity": [generator.randrange(1, 2000) for _ in range(row_count)],
        "price": [Decimal(generator.randrange(-10**4, 10**7)).scaleb(-generator.randrange(9))
                  for _ in range(row_count)],
    }


def compute_books(trades):
    books = {}
    for symbol, side, quantity, price in zip(*(trades[name] for name in ("symbol", "side", "quantity", "price"))):
        change = quantity if side == "buy" else -quantity
        position, cash = books.get(symbol, (0, 0))
        books[symbol] = (position + change, cash - change * price)
    return books


def make_row(**columns):
    values = {"symbol": ["A"], "side": ["buy"], "quantity": [1], "price": [1], **columns}
    return pa.table(values)


class ParquetInputTest(unittest.TestCase):
    def setUp(self):
        self.directory = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.path = self.directory / "trades.parquet"

    def run_command(self, *arguments):
        return subprocess.run([COMMAND, *map(str, arguments)], capture_output=True, text=True, errors="replace",
                              timeout=60)

    def replay_books(self, *options, path=None):
        closing = self.directory / "closing.csv"
        result = self.run_command("replay", "-n", "1", "--trades", path or self.path, "--closing", closing, *options)
        self.assertEqual(result.returncode, 0, result.stderr)
        with open(closing, encoding="utf-8", newline="") as file:
            self.closing_rows = list(csv.DictReader(file))
        return {row["symbol"]: (Decimal(row["position"]), Decimal(row["cash"])) for row in self.closing_rows}

    def replay_table(self, table, *options):
        pq.write_table(table, self.path)
        return self.replay_books(*options)

    def assert_refusal(self, table, pattern, *options):
        if table is not None:
            pq.write_table(table, self.path, row_group_size=2)
        result = self.run_command("replay", "-n", "1", "--trades", self.path, *options)
        self.assertEqual(result.returncode, 1, result.stderr)
        self.assertRegex(result.stderr, re.escape(self.path.name) + ": .*" + pattern)

    def test_each_number_type_and_writer_option_gives_the_books(self):
        trades = make_trades(5000)
        for price_type, options in [
            (pa.decimal128(18, 8), {"store_decimal_as_integer": True, "row_group_size": 700}),
            (pa.decimal128(38, 18), {"compression": "zstd", "data_page_version": "2.0", "data_page_size": 500}),
            (pa.decimal256(76, 40), {"compression": "gzip", "use_dictionary": False}),
            (pa.float64(), {"use_deprecated_int96_timestamps": True, "write_page_checksum": True}),
            (pa.string(), {"compression": "none"}),
        ]:
            with self.subTest(price_type):
                convert = {pa.float64(): float, pa.string(): str}.get(price_type, Decimal)
                prices = pa.array([convert(price) for price in trades["price"]], price_type)
                pq.write_table(pa.table({**trades, "price": prices}), self.path, **options)
                self.assertEqual(self.replay_books(), compute_books(trades))

    def test_duckdb_and_spark_directories_give_the_books(self):
        trades = make_trades(3000)
        connection = duckdb.connect()
        connection.register("trades", pa.table(trades))
        connection.execute(f"COPY trades TO '{self.directory}/duckdb' (FORMAT parquet, PARTITION_BY side)")
        books = self.replay_books("--row-order", "file", path=self.directory / "duckdb")
        self.assertEqual(books, compute_books(trades))

        spark = self.directory / "spark"
        spark.mkdir()
        for index, (offset, length) in enumerate([(0, 1000), (1000, 0), (1000, 2000)]):
            pq.write_table(pa.table(trades).slice(offset, length), spark / f"part-{index:05}.snappy.parquet",
                           flavor="spark")
        for name in ("_SUCCESS", "_common_metadata", ".part-00000.snappy.parquet.crc"):
            (spark / name).touch()
        self.assertEqual(self.replay_books(path=spark), compute_books(trades))

    def test_a_number_is_exact_or_refused(self):
        for price, expected in [
            (pa.array([0.1]), "0.1"), (pa.array([1e-8]), "1e-8"), (pa.array([1234567.12345678]), "1234567.12345678"),
            (pa.array([12345678901.03125]), "12345678901.03125"), (pa.array([2**32 - 1], pa.uint32()), 2**32 - 1),
            (pa.array([Decimal("-0.005")], pa.decimal128(4, 3)), "-0.005"), (pa.array([Decimal("1.234")]), "1.234"),
        ]:
            for options in [(), ("--decimal-separator", "comma")]:
                self.assertEqual(self.replay_table(make_row(price=price), *options), {"A": (1, -Decimal(expected))})
        for price in [0.1 + 0.2, 12345678901.12345678, Decimal("1.000000001")]:
            self.assert_refusal(make_row(price=[price]), "line 1: .*more than 8 decimals")
        self.assert_refusal(make_row(price=[Decimal(2**64 + 1)]), "exceeds the largest")
        self.assert_refusal(make_row(price=[float("inf")]), "not a decimal number")
        self.assert_refusal(make_row(price=[float("nan")]), "is missing")
        self.assert_refusal(make_row(price=pa.array([1.5], pa.float32())), "32-bit floats")
        self.assert_refusal(make_row(trade_id=[2.0**53]), "is rounded")

    def test_a_typed_number_says_nothing_about_the_separator_of_a_text(self):
        for price in (2.5, Decimal("1.234")):
            self.assert_refusal(make_row(quantity=["1,234"], price=[price]), "could be 1234 or 1.234")
            self.assertEqual(self.replay_table(make_row(quantity=["1,5"], price=[price])),
                             {"A": (Decimal("1.5"), Decimal("-1.5") * Decimal(price))})

    def test_an_amount_may_be_a_product_of_doubles(self):
        schema = self.directory / "schema.json"
        schema.write_text('{"columns": {"amount": "amount"}}')
        for quantity, price in [(3, "0.1"), (700000, "128.08")]:
            table = make_row(quantity=[quantity], price=[float(price)], amount=[quantity * float(price)])
            self.assertEqual(self.replay_table(table, "--schema", schema),
                             {"A": (quantity, -quantity * Decimal(price))})

    def test_no_row_is_a_comment_or_a_footer(self):
        schema = self.directory / "schema.json"
        for prefix, role in [("#", "keep"), ("-", "ignore")]:
            schema.write_text(f'{{"comment_prefix": "{prefix}", "columns": {{"order": "{role}"}}}}')
            table = make_row().add_column(0, "order", [["#1002"]])
            self.assertEqual(self.replay_table(table, "--schema", schema), {"A": (1, -1)})
        self.assert_refusal(pa.table({"symbol": ["A", None, "Big Corp"], "side": ["buy", None, None],
                                      "quantity": [1, None, None], "price": [1, None, None]}), "line 3: ")

    def test_a_time_of_day_is_in_utc_if_its_type_says_so(self):
        columns = {"date": [START.date()], "time": [START.time()]}
        pq.write_table(make_row(**columns), self.path, write_time_adjusted_to_utc=True)
        self.replay_books()
        self.assertEqual(self.closing_rows[0]["last_time"], "2031-03-14T09:30:00.000000Z")
        pq.write_table(make_row(**columns, tz=["EST"]), self.path, write_time_adjusted_to_utc=True)
        self.assert_refusal(None, "are in UTC, but the zone column")

    def test_a_duration_counts_from_midnight(self):
        duration = datetime.timedelta(hours=9, minutes=30)
        for unit in ("s", "ms", "us", "ns"):
            time = pa.array([duration], pa.duration(unit))
            self.replay_table(make_row(date=[START.date()], time=time))
            self.assertRegex(self.closing_rows[0]["last_time"], r"^2031-03-14T09:30:00[.0]*$")
            self.replay_table(make_row(time=time))
            self.assertRegex(self.closing_rows[0]["last_time"], r"^09:30:00[.0]*$")

    def test_each_time_type_keeps_its_value(self):
        for columns, expected in [
            ({"time": pa.array([1931247000123456789], pa.timestamp("ns", "UTC"))}, "2031-03-14T09:30:00.123456789Z"),
            ({"time": pa.array([START], pa.timestamp("ms"))}, "2031-03-14T09:30:00.000"),
            ({"date": [START.date()], "time": [datetime.time(16, 0, 1, 5)]}, "2031-03-14T16:00:01.000005"),
            ({"date": [datetime.date(2031, 4, 3)]}, "2031-04-03"),
        ]:
            self.replay_table(make_row(**columns), "--date-order", "day-first")
            self.assertEqual(self.closing_rows[0]["last_time"], expected)
        self.assert_refusal(make_row(time=pa.array([2**62], pa.timestamp("ms"))), "not a valid time")

    def test_a_date_whose_zone_is_lost_is_refused(self):
        def make_table(offset_hours):
            zone = datetime.timezone(datetime.timedelta(hours=offset_hours))
            return make_row(date=[datetime.datetime(2031, 3, 14, tzinfo=zone)], time=[datetime.time(9, 30)])

        self.assert_refusal(make_table(9), '"date" has instants such as "2031-03-13T15:00:00.000000Z"')
        late_row = pa.concat_tables([make_table(0)] * 300 + [make_table(9).cast(make_table(0).schema)])
        self.assert_refusal(late_row, 'line 301: column "date" has instants')
        self.replay_table(make_table(0))
        self.assertEqual(self.closing_rows[0]["last_time"], "2031-03-14T09:30:00.000000")

    def test_a_filter_that_no_typed_value_can_equal_is_refused(self):
        table = pa.table({"symbol": ["A"] * 2, "side": ["buy"] * 2, "quantity": [1, 2], "price": [1, 1],
                          "date": [datetime.datetime(2031, 3, day) for day in (14, 15)], "bust": [False, True]})
        options = ["--ignore-column", "bust", "--where-not"]
        self.assert_refusal(table, 'such as "2031-03-14T00:00:00.000000"', *options, "date=2031-03-15")
        self.assert_refusal(table, 'such as "false"', *options, "bust=1")
        for filters in (["date=2031-03-15T00:00:00.000000"], ["bust=TRUE"], ["bust=1", "--where-not", "bust=true"]):
            self.assertEqual(self.replay_books(*options, *filters), {"A": (1, -1)})

    def test_a_schema_and_its_draft_apply(self):
        keys = pa.array([uuid.UUID(int=number).bytes for number in (1, 2, 1)], pa.uuid())
        table = pa.table({"ref": keys, "bust": [False, False, True], "day": [START.date()] * 3, "symbol": ["A"] * 3,
                          "order": [{"quantity": quantity, "price": 2} for quantity in (5, 7, 5)],
                          "side": ["buy"] * 3, "tags": [[1, 2], [], None]})
        self.assert_refusal(table, r'unknown columns: "ref" \("00000000-0000-0000-0000-000000000001"')
        self.assertIn('"bust": {"role": "undecided", "values": ["false", "true"]}',
                      self.run_command("schema", self.path).stdout)
        schema = self.directory / "schema.json"
        schema.write_text("""{"delimiter": ";", "trailer": {"first_field": "T"}, "columns": {"ref": "key",
            "bust": {"role": "action", "codes": {"false": "book", "true": "cancel"}}, "order.price": "price",
            "order.quantity": "quantity", "day": {"role": "date", "format": "%Y%m%d"}}}""")
        self.assert_refusal(None, '"tags" is a list', "--schema", schema, "--keep-column", "tags")
        self.assertEqual(self.replay_books("--schema", schema, "--ignore-column", "tags"), {"A": (7, -14)})

    def test_an_error_names_the_number_of_its_row(self):
        table = pa.table({"note": ["a\nb\r\nc"] * 5, "symbol": ["A"] * 5, "side": ["buy"] * 5,
                          "quantity": [1, 2, 3, None, 5], "price": [1] * 5})
        self.assert_refusal(table, "line 4: the quantity .* is missing", "--keep-column", "note")

    def test_a_damaged_file_is_refused_and_crashes_nothing(self):
        trades = make_trades(50)
        pq.write_table(pa.table(trades), self.path, write_page_checksum=True, compression="none")
        data = self.path.read_bytes()
        self.path.write_bytes(data[:-1])
        self.assert_refusal(None, "truncated or corrupt")
        column = pq.ParquetFile(pa.BufferReader(data)).metadata.row_group(0).column(5)
        last_byte = column.dictionary_page_offset + column.total_compressed_size - 1
        self.path.write_bytes(data[:last_byte] + bytes([data[last_byte] ^ 1]) + data[last_byte + 1:])
        self.assert_refusal(None, "truncated or corrupt")
        generator = random.Random(2)
        for _ in range(30):
            damaged = bytearray(data)
            damaged[generator.randrange(len(data))] ^= 1 << generator.randrange(8)
            self.path.write_bytes(damaged)
            result = self.run_command("convert", self.path, self.directory / "output")
            (self.directory / "output").unlink(missing_ok=True)
            self.assertIn(result.returncode, (0, 1), result.stderr)
            self.assertNotIn("signal", result.stderr)


if __name__ == "__main__":
    COMMAND = sys.argv.pop(1)
    unittest.main()
