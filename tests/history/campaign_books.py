"""Seeded files of several venues with all kinds of events, and a sequential model of the books.

The model follows docs/reference/trade-files.md, replay.md and books.md, and shares no code with the replay.
"""

import csv
import dataclasses
import datetime
import gzip
import hashlib
import random
import struct
from decimal import Decimal
from pathlib import Path
from typing import NamedTuple

SCALE = 10**8  # Of quantities, positions and prices. Cash and fees have its square.
FEE_TENTH_BPS = 25
SURCHARGE_TENTH_BPS = 10
POSITION_LIMIT = 3_000
SURCHARGE_OPTIONS = ["--position-limit", str(POSITION_LIMIT), "--surcharge-bps", str(SURCHARGE_TENTH_BPS / 10)]
KINDS = {"buy": 0, "sell": 0, "financing": 1, "dividend": 2, "split": 3, "fee-settlement": 4, "close-out": 5}
SIDE_WEIGHTS = (470, 470, 15, 15, 2, 10, 18)
RECORD_HEADER = struct.Struct("<QIHH")
FIRST_TIME = datetime.datetime(2031, 3, 14, 9, 30)

BookName = tuple[str, str]  # The account and the symbol.


class Row(NamedTuple):
    time_ms: int
    key: str
    book_name: BookName
    side: str
    quantity: int
    price: int


@dataclasses.dataclass
class Book:
    index: int
    position: int = 0
    cash: int = 0
    fees: int = 0


def format_amount(value: int, decimal_count: int = 8) -> str:
    return f"{'-' * (value < 0)}{abs(value) // 10**decimal_count}.{abs(value) % 10**decimal_count:0{decimal_count}}"


def read_books_file(path: Path) -> list[tuple[BookName, Decimal, Decimal, Decimal]]:
    with path.open(newline="") as file:
        return [((row["account"], row["symbol"]), Decimal(row["position"]), Decimal(row["cash"]), Decimal(row["fees"]))
                for row in csv.DictReader(file)]


def write_books_file(path: Path, books: dict[BookName, Book]) -> None:
    path.write_text("account,symbol,position,cash,fees\n" + "".join(
        f"{account},{symbol},{format_amount(book.position)},{format_amount(book.cash, 16)},"
        f"{format_amount(book.fees, 16)}\n" for (account, symbol), book in books.items()))


class VenueNight:
    """The files overlap in time, and many times are equal. The first file has half of the rows."""

    def __init__(self, event_count: int, file_count: int, book_count: int) -> None:
        generator = random.Random(book_count)
        names = [(f"M{index % 3}", f"S{index // 3}") for index in range(book_count)]
        self.opening_books = {
            name: Book(index, generator.randrange(-10**12, 10**12), generator.randrange(-10**22, 10**22),
                       generator.randrange(10**18))
            for index, name in enumerate([("M0", "UNTRADED"), *generator.sample(names, book_count // 2)])}
        self.files: list[list[Row]] = [[] for _ in range(file_count)]
        for index, side in enumerate(generator.choices(list(KINDS), SIDE_WEIGHTS, k=event_count)):
            quantity = generator.choice([generator.randrange(1, 500) * SCALE, generator.randrange(1, 500 * SCALE)])
            price = generator.randrange(-SCALE, 300 * SCALE) or 1
            quantity = {"dividend": generator.choice([0, quantity]), "split": 2 * SCALE}.get(
                side, 0 if KINDS[side] else quantity)
            price = 0 if side in ("split", "fee-settlement") else abs(price) if KINDS[side] else price
            self.files[generator.choice([0, generator.randrange(1, file_count)])].append(
                Row(index // 4, f"E{index:08}", generator.choice(names), side, quantity, price))

    def write_trade_file(self, file_index: int, path: Path) -> None:
        """It is compressed if `path` ends in .gz."""
        text = "exec id,time,account,symbol,side,quantity,price\n" + "".join(
            f"{row.key},{(FIRST_TIME + datetime.timedelta(milliseconds=row.time_ms)).isoformat('T', 'milliseconds')}Z,"
            f"{','.join(row.book_name)},{row.side},{format_amount(row.quantity)},{format_amount(row.price)}\n"
            for row in self.files[file_index])
        path.write_bytes(gzip.compress(text.encode(), 1) if path.suffix == ".gz" else text.encode())

    def compute_result(self, step_count: int) -> tuple[str, dict[BookName, Book]]:
        """Returns the SHA-256 of the binary records, and the closing books. `step_count` divides the event count."""
        books = {name: dataclasses.replace(book) for name, book in self.opening_books.items()}
        rows = [row for file in self.files for row in file]
        for row in rows:
            books.setdefault(row.book_name, Book(len(books)))
        records_hash = hashlib.sha256()
        surcharged_indices: set[int] = set()

        def add_record(leg: int) -> None:
            records_hash.update(RECORD_HEADER.pack(event_index, book.index, KINDS[row.side], leg))
            for value in (book.position, book.cash, book.fees):
                records_hash.update(value.to_bytes(16, "little", signed=True))

        for event_index, row in enumerate(sorted(rows, key=lambda row: row.time_ms)):
            if event_index % (len(rows) // step_count) == 0:
                surcharged_indices = {book.index for book in books.values()
                                      if abs(book.position) > POSITION_LIMIT * SCALE}
            book = books[row.book_name]
            if row.side == "financing":
                book.fees += book.position * row.price
                continue
            if row.side in ("buy", "sell"):
                quantity = row.quantity if row.side == "buy" else -row.quantity
                rate = FEE_TENTH_BPS + SURCHARGE_TENTH_BPS * (book.index in surcharged_indices)
                book.position += quantity
                book.cash -= quantity * row.price
                book.fees += (abs(quantity * row.price) * rate + 50_000) // 100_000
            elif row.side == "dividend":
                book.cash += (row.quantity or book.position) * row.price
            elif row.side == "split":
                book.position *= row.quantity // SCALE
            else:
                book.cash += -book.fees if row.side == "fee-settlement" else book.position * row.price
                add_record(0)
                book.position, book.fees = (book.position, 0) if row.side == "fee-settlement" else (0, book.fees)
            add_record(int(row.side in ("fee-settlement", "close-out")))
        return records_hash.hexdigest(), books
