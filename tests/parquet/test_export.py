"""PyArrow and DuckDB read both export formats exactly. Usage: test_export.py PATH_OF_RANKSCAN PATH_OF_EXPORT_RANK"""
import csv
import datetime
import json
import os
import pathlib
import random
import re
import shutil
import struct
import subprocess
import sys
import tempfile
import unittest
from decimal import Decimal, getcontext

import duckdb
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

COMMAND = RANK_PROGRAM = None
getcontext().prec = 80
START_NS = 1_931_212_800 * 10**9
TEXTS = ["", "plain", "=1+1", "-5", "'quoted", 'a,"b"', "two\nlines", "x;=y", "Müller €", "0012", "long " * 9 + "text"]
SIDES = ["buy", "sell"] * 20 + ["financing", "dividend", "fee-settlement", "close-out", "split"]
COPIED_COLUMNS = ("source_file", "source_row", "time", "account", "symbol")
ARROW_TYPES = {"BIGINT": pa.int64(), "INTEGER": pa.int32(), "SMALLINT": pa.int16(), "TINYINT": pa.int8(),
               "UBIGINT": pa.uint64(), "UINTEGER": pa.uint32(), "USMALLINT": pa.uint16(), "UTINYINT": pa.uint8(),
               "FLOAT": pa.float32(), "DOUBLE": pa.float64(), "TIMESTAMP_NS": pa.timestamp("ns"),
               "VARCHAR": pa.string()}


def get_arrow_type(sql_type):
    return ARROW_TYPES.get(sql_type) or pa.decimal128(*map(int, re.findall(r"\d+", sql_type)))


def remove_apostrophes(text):
    """The documented inverse of the escape for spreadsheets."""
    return re.sub(r"""(^|;)'(?=[-=+@'"\t\r])""", r"\1", text or "")


def list_columns(table, is_csv, sort_names):
    table = table.sort_by([(name, "ascending") for name in sort_names])
    columns = {}
    for name, column in zip(table.column_names, table.columns):
        values = (column.cast(pa.int64()) if pa.types.is_timestamp(column.type) else column).to_pylist()
        if pa.types.is_string(column.type):
            values = [remove_apostrophes(value) if is_csv else value or "" for value in values]
        columns[name] = values
    return columns


def write_trades(path, first_row, row_count, generator):
    """Returns the rows. Keys and notes are short or long, and have few or many values, in different parts."""
    rows = []
    for row in range(first_row, first_row + row_count):
        side = generator.choice(SIDES)
        quantity = Decimal(generator.randrange(1, 10**generator.randrange(1, 9))).scaleb(-generator.randrange(9))
        price = Decimal(generator.randrange(-10**4, 10**generator.choice([1, 8]))).scaleb(-generator.randrange(9))
        if row % 20_000 < 10_000:
            quantity, price = Decimal(generator.randrange(1, 9)), Decimal(generator.randrange(9))
        quantity = {"buy": quantity, "sell": quantity, "split": Decimal(2)}.get(side, Decimal(0))
        price = Decimal(0) if side in ("split", "fee-settlement") else price
        nanoseconds = START_NS + 1_000_003 * row
        time = datetime.datetime.fromtimestamp(nanoseconds // 10**9, datetime.UTC)
        rows.append({"id": f"T-{row}" if row % 3000 < 2000 else f"{generator.getrandbits(90):x}z",
                     "venue": generator.choice(["X1", "Y2"]),
                     "time": f"{time:%Y-%m-%dT%H:%M:%S}.{nanoseconds % 10**9:09}Z",
                     "account": generator.choice(["north", "@south, east"]), "symbol": generator.choice(["ACME", "=Ü"]),
                     "side": side, "quantity": f"{quantity:f}", "price": f"{price:f}",
                     "Cash": generator.choice(TEXTS) + (str(row) if row > 15_000 else "")})
    with open(path, "w", encoding="utf-8", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
        writer.writeheader()
        line = 2
        for row, values in enumerate(rows, first_row):
            writer.writerow(values)
            values.update(source_file=str(path), source_row=line, time=START_NS + 1_000_003 * row)
            line += 1 + values["Cash"].count("\n")
    return rows


def compute_statement(rows, fee_rate):
    books, records = {}, []
    for event, row in enumerate(rows):
        book = books.setdefault((row["account"], row["symbol"]),
                                {"book": len(books), "position": 0, "cash": 0, "fees": 0})
        quantity, price, side = Decimal(row["quantity"]), Decimal(row["price"]), row["side"]
        quantity = -quantity if side == "sell" else quantity
        position, cash, fees = book["position"], book["cash"], book["fees"]
        fee = abs(quantity * price * fee_rate).quantize(Decimal("1e-16"), "ROUND_HALF_UP")
        trade = [{"position": position + quantity, "cash": cash - quantity * price, "fees": fees + fee}]
        legs = {"buy": trade, "sell": trade, "financing": [{"fees": fees + position * price}],
                "dividend": [{"cash": cash + position * price}], "split": [{"position": position * quantity}],
                "fee-settlement": [{"cash": cash - fees}, {"fees": 0}],
                "close-out": [{"cash": cash + position * price}, {"position": 0}]}[side]
        for leg, change in enumerate(legs):
            book.update(change)
            if side != "financing":
                records.append({"offset": len(records), "event": event, "key": row["id"], "key_2": row["venue"],
                                "time_base": "utc", "kind": "trade" if legs is trade else side, "leg": leg,
                                "quantity": quantity, "price": price, "kept_Cash": row["Cash"], **book,
                                **{name: row[name] for name in COPIED_COLUMNS}})
    return {name: [record[name] for record in records] for name in records[0]}


class ExportTest(unittest.TestCase):
    def setUp(self):
        self.directory = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.output = self.directory / "output"

    def run_command(self, *arguments, command=None, status=0):
        result = subprocess.run([command or COMMAND, *map(str, arguments)], capture_output=True, text=True, timeout=120)
        self.assertEqual(result.returncode, status, result.stderr)
        return result.stderr

    def assert_export(self, expected, sort_names, *options, formats=("parquet", "csv")):
        for file_format in formats:
            path = self.directory / file_format
            shutil.rmtree(path, ignore_errors=True)
            self.run_command("records", self.output, "--export", path, "--export-format", file_format, *options)
            types = json.loads((path / "_export.json").read_text())["columns"]
            arrow_types = {name: get_arrow_type(sql_type) for name, sql_type in types.items()}
            if file_format == "parquet":
                arrow_table = pq.read_table(path)
                relation = duckdb.read_parquet(str(path / "*.parquet"))
            else:
                arrow_table = pa.concat_tables(
                    pa.csv.read_csv(file, parse_options=pa.csv.ParseOptions(newlines_in_values=True),
                                    convert_options=pa.csv.ConvertOptions(column_types=arrow_types, null_values=[""]))
                    for file in path.glob("*.csv"))
                relation = duckdb.read_csv(str(path / "*.csv"), header=True, columns=types)
            for table in (arrow_table, relation.to_arrow_table()):
                self.assertEqual({field.name: field.type for field in table.schema}, arrow_types)
                actual = list_columns(table, file_format == "csv", sort_names)
                self.assertEqual(actual.keys(), expected.keys())
                for name, values in expected.items():
                    differences = [pair for pair in zip(actual[name], values, strict=True) if pair[0] != pair[1]]
                    self.assertEqual(differences[:3], [], f"{file_format}: {name}")

    def write_output(self, records, metadata):
        shutil.rmtree(self.output, ignore_errors=True)
        (self.directory / "records").write_bytes(records)
        subprocess.run([RANK_PROGRAM], check=True, timeout=120, env={
            **os.environ, "OUTPUT": str(self.output), "RECORDS": str(self.directory / "records"),
            "METADATA": json.dumps(metadata)})

    def test_a_replay_gives_a_statement(self):
        generator = random.Random(1)
        paths = [self.directory / "a.csv", self.directory / "b.csv"]
        rows = write_trades(paths[0], 0, 7000, generator) + write_trades(paths[1], 7000, 17_000, generator)
        roles = {name: name for name in ("time", "account", "symbol", "side", "quantity", "price")}
        schema = self.directory / "schema.json"
        roles.update(id="key", venue="key-scope", Cash=["keep", "ignore"])
        schema.write_text(json.dumps({"columns": roles}))
        self.run_command("replay", "-n", 3, "--steps", 50, "--fee-bps", 1.5, "--schema", schema, "--single-owner",
                         "--trades", *paths, "--output", self.output)
        expected = compute_statement(rows, Decimal("0.00015"))
        self.assert_export(expected, ["offset"])
        selected = [row for row, account in enumerate(expected["account"]) if account == "north"]
        self.assert_export({name: [expected[name][row] for row in selected] for name in ("offset", "key", "cash")},
                           ["offset"], "--account", "north", "--columns", "offset,key,cash", formats=["parquet"])

    def test_the_query_of_a_night_fits_one_without_trades(self):
        trades, opening = self.directory / "holiday.csv", self.directory / "opening.csv"
        trades.write_text("time,account,symbol,side,quantity,price\n")
        for index, books in enumerate(["", "M1,ACME,5\n"]):
            opening.write_text("account,symbol,position\n" + books)
            export = self.directory / f"export-{index}"
            self.run_command("replay", "-n", 2, "--trades", trades, "--opening", opening,
                             "--output", self.directory / f"output-{index}", "--export", export)
            query = f"SELECT time, symbol, quantity, price, cash FROM '{export}/*.parquet' WHERE account = 'M1'"
            self.assertEqual(duckdb.sql(query).fetchall(), [])

    def test_each_part_of_a_key_has_a_column_if_only_a_later_file_has_it(self):
        paths = [self.directory / "a.csv", self.directory / "b.csv"]
        paths[0].write_text("exec id,symbol,side,quantity,price\nE1,ACME,buy,10,3\n")
        paths[1].write_text("exec id,venue,symbol,side,quantity,price\nE2,XNYS,ACME,buy,11,3\n")
        self.run_command("replay", "-n", 2, "--trades", *paths, "--output", self.output)
        self.assert_export({"key": ["E1", "E2"], "key_2": ["", "XNYS"]}, ["key"], "--columns", "key,key_2")

    def test_every_field_type_keeps_its_extreme_values(self):
        generator = random.Random(2)
        integer_formats = {f"{kind}{size}": (size, kind == "i") for kind in "iu" for size in (1, 2, 4, 8)}
        record_type = [[name, "<" + name] for name in integer_formats] + [
            ["", "|V3"], ["wide", "<i16"], ["cents", "<u8"], ["s", [["t", "<M8[ns]"], ["f", "<f4"]], [2]],
            ["d", "<f8"], ["bytes", "|S50"], ["text", "<U3"], ["flag", "|b1"], ["uuid", "|V3"]]
        texts = [text.encode() for text in TEXTS] + [b"bad \xff\xc3"]
        expected, records = {}, bytearray()

        def add_value(name, value, packed=b""):
            expected.setdefault(name, []).append(value)
            records.extend(packed)

        def draw_integer(least, greatest, row):
            value = generator.choice([least, greatest, generator.randint(least, greatest) >> generator.randrange(128)])
            return value if row % 2000 > 700 else max(least, row % 3 - 1)

        for row in range(12 * 1001):
            for name, value in (("_step", row // 3003), ("_partition", row // 1001 % 3), ("_index", row % 1001)):
                add_value(name, value)
            for name, (size, is_signed) in integer_formats.items():
                least = -(1 << 8 * size - 1) if is_signed else 0
                value = draw_integer(least, least + (1 << 8 * size) - 1, row)
                add_value(name, value, value.to_bytes(size, "little", signed=is_signed))
            value = generator.randrange(1 - 10**38, 10**38) >> generator.randrange(128) if row else 10**38 - 1
            add_value("wide", Decimal(value).scaleb(-30), b"pad" + value.to_bytes(16, "little", signed=True))
            value = draw_integer(0, 2**64 - 1, row)
            add_value("cents", Decimal(value).scaleb(-2), struct.pack("<Q", value))
            for index in range(2):
                value = None if index or row % 7 == 0 else generator.randrange(-2**62, 2**62)
                add_value(f"s_{index}_t", value, struct.pack("<q", -2**63 if value is None else value))
                packed = struct.pack("<f", generator.uniform(-1e9, 1e9))
                add_value(f"s_{index}_f", struct.unpack("<f", packed)[0], packed)
            value = generator.choice([generator.random(), float("inf"), 5e-324])
            add_value("d", value, struct.pack("<d", value))
            value = generator.choice(texts)
            add_value("bytes", value.decode(errors="backslashreplace"), value.ljust(50, b"\0"))
            value = generator.choice(["", "é😀", "abc"])
            add_value("text", value, value.ljust(3, "\0").encode("utf-32-le"))
            add_value("flag", row % 2, bytes([row % 2]))
            value = bytes([0, row % 256, 0])
            add_value("uuid", value.hex(), value)
        self.write_output(records, {"record_type": record_type, "decimals": {"wide": 30, "cents": 2}})
        self.assert_export(expected, ["_step", "_partition", "_index"])

    def test_row_groups_have_their_own_dictionaries_and_bounds(self):
        values = [row // 1000 if row < 200_000 else -row for row in range(300_000)]
        self.write_output(struct.pack(f"<{2 * len(values)}i", *(value for value in values for _ in range(2))),
                          {"record_type": [["number", "<i4"], ["amount", "<i4"]], "decimals": {"amount": 0}})
        self.assert_export({"number": sorted(values), "amount": sorted(values)}, ["number"],
                           "--columns", "number,amount", formats=["parquet"])
        file = pq.ParquetFile(next((self.directory / "parquet").glob("*.parquet")))
        self.assertGreater(file.num_row_groups, 1)
        for index in range(file.num_row_groups):
            numbers = file.read_row_group(index)["number"].to_pylist()
            statistics = file.metadata.row_group(index).column(0).statistics
            self.assertEqual((statistics.min, statistics.max), (min(numbers), max(numbers)))

    def test_a_decimal_of_39_digits_is_refused_for_parquet(self):
        self.write_output((10**38).to_bytes(16, "little") * 12, {"record_type": [["wide", "<i16"]]})
        path = self.directory / "export"
        self.assertIn("column wide has more than the 38 digits",
                      self.run_command("records", self.output, "--export", path, status=1))
        self.assertEqual(sorted(file.name.partition("-")[0] for file in path.rglob("*") if file.is_file()),
                         ["id", "plan"])

    def test_a_missing_helper_is_reported_before_any_work(self):
        command = shutil.copy(COMMAND, self.directory)
        for arguments in (("records", self.output), ("replay", "-n", 1, "--generate", 100, "--output", self.output)):
            errors = self.run_command(*arguments, "--export", self.directory / "export", command=command, status=1)
            self.assertIn("Parquet needs the program rankscan-parquet", errors)
        self.assertFalse(self.output.exists())


if __name__ == "__main__":
    COMMAND, RANK_PROGRAM = sys.argv.pop(1), sys.argv.pop(1)
    unittest.main()
