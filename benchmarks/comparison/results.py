"""The samples of one row, and the ratios derived from them."""

import statistics
from dataclasses import dataclass, field
from typing import Optional

from comparison.commands import Record
from comparison.rows import Row


@dataclass
class Series:
    """One side's records by repetition. A repetition that failed, or was not verified, has none."""

    records: dict[int, Record] = field(default_factory=dict)

    def add_record(self, repetition: int, record: Record) -> None:
        if record.get("verified", True):
            self.records[repetition] = record

    def list_values(self, key: str = "mean_us") -> list[float]:
        return [record[key] for record in self.records.values()]

    def compute_median(self, key: str = "mean_us") -> float:
        return statistics.median(self.list_values(key))

    def compute_ratios(self, divisor: "Series") -> list[float]:
        """Returns this side's mean over that of `divisor`, for each repetition that has both."""
        return [record["mean_us"] / divisor.records[repetition]["mean_us"]
                for repetition, record in self.records.items() if repetition in divisor.records]


@dataclass
class RowResult:
    row: Row
    rankscan: Series = field(default_factory=Series)
    references: dict[str, Series] = field(default_factory=dict)

    def get_reference(self, name: str) -> Series:
        return self.references.setdefault(name, Series())

    def find_fastest_reference(self) -> Optional[str]:
        names = [name for name, series in self.references.items() if series.records]
        return min(names, key=lambda name: self.references[name].compute_median()) if names else None

    def compute_ratios(self) -> list[float]:
        """Returns the fastest reference's mean over rankscan's, for each repetition that has both."""
        name = self.find_fastest_reference()
        return [] if name is None else self.references[name].compute_ratios(self.rankscan)
