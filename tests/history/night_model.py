"""Seeded trade files with amendments and irregular keys, and a sequential model of docs/reference/reconciliation.md."""

import csv
import dataclasses
import json
import random
import uuid
from pathlib import Path
from typing import Callable, NamedTuple, Optional, Sequence

FIRST_NANOSECOND = 1_931_212_800 * 10**9  # 2031-03-14
KEY_FORMATS: list[Callable[[int], str]] = [
    "XNYS-{:011}".format, "xnys-{:011}".format, "XNYS-{}".format, "{}".format, "{:05}".format, "E{:04}-B".format,
    "20310314{:012}".format, "T{}.1".format, "T7.{}".format, "É{:06}/2031".format, "{:x}h".format,
    lambda number: f"A{number // 1000}-{number % 1000:03}", lambda number: f"V{number % 100}Q{number // 100}",
    lambda number: f"K{number + 2**61 - 20_000}", lambda number: f"K{number + 10**18 - 10_000}",
    lambda number: f"K{number + 2**64 - 10_000}", lambda number: f"D{10**7 - number}"]
NOTE_FORMATS: list[Callable[[random.Random, int], str]] = [
    lambda *_: "", lambda *_: "desk", lambda _, index: f"ORD{index:09}", lambda _, index: f"{index // 7}",
    lambda generator, _: generator.choice(["", "Zürich", "東京証券取引所の注文", 'a "b", c', "x\ny", "🙂" * 4, "0012"]),
    lambda generator, index: "" if generator.random() < 0.99 else f"é{index}" * generator.choice([1, 9, 1500]),
    lambda generator, _: "n" + generator.randbytes(generator.randrange(1, 40)).hex()]


@dataclasses.dataclass(frozen=True)
class Row:
    key: str
    reference: str
    action: str
    venue: str
    symbol: str
    quantity: int  # Negative for a sale.
    price_cents: int
    time_ns: int
    note: str


class Event(NamedTuple):
    trade: Row  # It has the key and the time.
    values: Row  # The trade, or its last correction.
    file_name: str
    line: int


class Refusal(Exception):
    """Its arguments are the name of the file and the line of the earliest row that is refused."""


class Night:
    def __init__(self, seed: int, row_counts: Sequence[int] = ()) -> None:
        """With `row_counts`, the files have those, and all kinds of amendments, and the night is valid."""
        self._random = generator = random.Random(seed)
        self.policy = generator.choice(["", "", "skip", "keep"])
        self._has_scope = generator.random() < 0.3
        self._formats = generator.sample(KEY_FORMATS, generator.choice([1, 1, 1, 2, 4]))
        self._counters = [generator.choice([1, 990, 9_990, 99_000]) for _ in self._formats]
        self._amendment_rate = generator.choice([0, 0.0005, 0.0005, 0.02, 0.3])
        self._actions = generator.choice([["cancel"], ["cancel", "correct"], ["cancel", "correct", "reverse"]])
        self._has_amendment_keys = generator.random() < 0.4
        self._symbol_count = generator.choice([1, 8, 300])
        self._rows: list[Row] = []
        self._keys: set[tuple[str, str]] = set()
        self._standing_trades: list[tuple[Row, list[str]]] = []  # The latest values, and all keys that name them.
        self._file_starts: list[int] = []
        if row_counts:
            self._amendment_rate, self._actions, self._has_amendment_keys = 0.02, ["cancel", "correct", "reverse"], True
            self._symbol_count = 300
        for row_count in row_counts:
            self._add_file(row_count)
        for _ in range(0 if row_counts else generator.choice([1, 2, 3, 6])):
            self._add_file(generator.choice([1, 2, 300, 4_096, 4_097, 9_000, 20_000, 70_000 if seed % 4 == 0 else 50]))
        for _ in range(0 if row_counts else generator.choice([0, 1, 1, 2])):
            self._change_row()
        self.files = {f"part-{index}.csv": self._rows[start:end] for index, (start, end)
                      in enumerate(zip(self._file_starts, [*self._file_starts[1:], None]))}

    def _draw_key(self) -> tuple[str, str]:
        while True:
            index = self._random.randrange(len(self._formats))
            self._counters[index] += 1
            key = (self._formats[index](self._counters[index]), f"X{index}" if self._has_scope else "X")
            if key not in self._keys:
                self._keys.add(key)
                return key

    def _add_file(self, row_count: int) -> None:
        generator = self._random
        self._file_starts.append(len(self._rows))
        if generator.random() < 0.2:  # The counters restart with other formats.
            self._formats = generator.sample(KEY_FORMATS, len(self._formats))
            self._counters = [1] * len(self._formats)
        make_note = generator.choice(NOTE_FORMATS)
        for index in range(len(self._rows), len(self._rows) + row_count):
            key, venue = self._draw_key()
            # No two rows have one price, so that different spellings of a key are different trades.
            row = Row(key, "", "new", venue, f"S{generator.randrange(self._symbol_count)}",
                      generator.choice([-1, 1]) * generator.randrange(1, 10**generator.randrange(1, 7)), 100 + index,
                      FIRST_NANOSECOND + 1_001 * index, make_note(generator, index))
            if self._standing_trades and generator.random() < self._amendment_rate:
                row = self._make_amendment(row)
            else:
                self._standing_trades.append((row, [key]))
            self._rows.append(row)

    def _make_amendment(self, row: Row) -> Row:
        generator = self._random
        index = generator.choice([0, -1, -1, generator.randrange(len(self._standing_trades))])
        trade, keys = self._standing_trades.pop(index)
        action, reference = generator.choice(self._actions), generator.choice(keys)
        has_key = self._has_amendment_keys and (row.venue == trade.venue or (row.key, trade.venue) not in self._keys)
        self._keys.add((row.key, trade.venue))
        row = dataclasses.replace(row if action == "correct" else trade, key=row.key if has_key else reference,
                                  reference=reference if has_key else "", action=action, venue=trade.venue,
                                  time_ns=row.time_ns)
        if action == "correct":
            self._standing_trades.append((row, [*keys, row.key]))
        return row

    def _draw_row_index(self) -> int:
        """Prefers the boundaries of files and of batches."""
        start = self._random.choice([*self._file_starts, len(self._rows)])
        offset = self._random.choice([-1, 0, 1, 4_095, 4_096, 65_535, 65_536, self._random.randrange(len(self._rows))])
        return (start + offset) % len(self._rows)

    def _change_row(self) -> None:
        """Overwrites one new trade. The result can be valid or not."""
        generator = self._random
        index = self._draw_row_index()
        other_index = generator.choice([max(index - 1, 0), self._draw_row_index()])
        row, other = self._rows[index], self._rows[other_index]
        if row.action != "new" or other.action != "new" or other_index == index:
            return
        respelled_key = generator.choice([other.key.swapcase(), "0" + other.key, other.key.replace("-", "_")])
        self._rows[index] = generator.choice([
            dataclasses.replace(row, key=other.key, venue=other.venue),
            dataclasses.replace(row, key=respelled_key, venue=other.venue),
            dataclasses.replace(row, key=str(uuid.UUID(int=generator.getrandbits(128)))),
            dataclasses.replace(other, action="cancel", time_ns=row.time_ns),
            dataclasses.replace(other, action="cancel", time_ns=row.time_ns, key=respelled_key),
            other if self.policy == "skip" and other_index < index else row])

    def write_files(self, directory: Path) -> list[str]:
        """Also writes schema.json, and returns the other options that the files need."""
        for name, rows in self.files.items():
            with (directory / name).open("w", newline="") as file:
                writer = csv.writer(file, lineterminator="\n")
                writer.writerow("key reference action venue symbol side quantity price time note".split())
                writer.writerows((row.key, row.reference, row.action, row.venue, row.symbol,
                                  "buy" if row.quantity > 0 else "sell", abs(row.quantity),
                                  f"{row.price_cents // 100}.{row.price_cents % 100:02}", row.time_ns, row.note)
                                 for row in rows)
        codes = {"new": "book", "cancel": "cancel", "correct": "correct", "reverse": "reverse"}
        (directory / "schema.json").write_text(json.dumps({"columns": {
            "key": "key", "reference": "reference", "action": {"role": "action", "codes": codes}, "note": "keep",
            "venue": "key-scope" if self._has_scope else "ignore"}}))
        return ["--duplicates", self.policy] if self.policy else []

    def compute_events(self) -> Optional[list[Event]]:
        """Raises Refusal. Returns None if a rule applies that the model lacks."""
        events: list[Optional[Event]] = []
        event_indices: dict[tuple[str, str], list[int]] = {}
        for name, rows in self.files.items():
            next_line = 2
            for row in rows:
                line, next_line = next_line, next_line + 1 + row.note.count("\n")
                has_key = row.action == "new" or bool(row.reference)
                if has_key and (row.key, row.venue) in event_indices:
                    earlier = [events[index] for index in event_indices[row.key, row.venue]]
                    if not self.policy:
                        raise Refusal(name, line)
                    if row.action != "new" or not all(event and event.trade is event.values for event in earlier):
                        return None
                    if self.policy == "skip" and earlier[0] and earlier[0].trade == row:
                        continue
                    if self.policy == "skip":
                        raise Refusal(name, line)
                if row.action == "new":
                    event_indices.setdefault((row.key, row.venue), []).append(len(events))
                    events.append(Event(row, row, name, line))
                    continue
                indices = event_indices.get((row.reference or row.key, row.venue), [])
                standing = [(index, event) for index in indices if (event := events[index])]
                if len(standing) != 1:
                    if row.action == "reverse" or (self.policy == "skip" and indices):
                        return None
                    raise Refusal(name, line)
                index, event = standing[0]
                if row.action != "correct" and row.price_cents not in (event.trade.price_cents,
                                                                       event.values.price_cents):
                    raise Refusal(name, line)
                events[index] = Event(event.trade, row, name, line) if row.action == "correct" else None
                if has_key:
                    event_indices[row.key, row.venue] = [index]
        return [event for event in events if event]
