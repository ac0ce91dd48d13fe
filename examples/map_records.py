"""Maps the records of a replay into NumPy arrays without copying them, and prints each book's last position.

Usage: map_records.py DIRECTORY...

It verifies no checksum, so run `rankscan records --check` first.
"""

import json
import struct
import sys
from pathlib import Path
from typing import Any, Iterator

import numpy as np

BLOCK_HEADER = struct.Struct("<8sIIQIIQQ16x")
BLOCK_ALIGNMENT = 4096
INDEX_ENTRY_BYTES = 16


def map_blocks(path: Path, record_type: "np.dtype[Any]") -> Iterator["np.ndarray[Any, Any]"]:
    """Yields the records of each block that a sync marker follows. After a fault, two files can hold one record."""
    if path.stat().st_size == 0:
        return
    data = np.memmap(path, np.uint8, "r")
    offset = 0
    unsynced_blocks = []
    while offset + BLOCK_HEADER.size <= len(data):
        magic, _, step_count, _, _, _, _, payload_bytes = BLOCK_HEADER.unpack_from(data.data, offset)
        if magic == b"RSRECORD":
            raise ValueError(f"{path} has format version 1; export it with `rankscan records --binary`")
        if magic != b"RSOUTPUT":
            return
        payload_offset = offset + BLOCK_HEADER.size
        unsynced_blocks.append(data[payload_offset:payload_offset + payload_bytes])
        if step_count == 0:
            yield from (block.view(record_type) for block in unsynced_blocks)
            unsynced_blocks = []
        offset = payload_offset + payload_bytes + step_count * INDEX_ENTRY_BYTES
        offset += -offset % BLOCK_ALIGNMENT


def main() -> None:
    directories = [Path(argument) for argument in sys.argv[1:]]
    metadata = json.loads((directories[0] / "manifest.json").read_bytes())["metadata"]
    record_type = np.dtype(metadata["record_type"])
    latest = np.empty(0, record_type)
    patterns = ("part-*", "recomputed-*")
    for path in (path for directory in directories for pattern in patterns for path in directory.glob(pattern)):
        for block in map_blocks(path, record_type):
            records = np.concatenate([latest, block])
            records = records[np.lexsort((records["leg"], records["event"]))[::-1]]
            latest = records[np.unique(records["book"], return_index=True)[1]]
    for record in latest:
        position = int(record["position_high"]) << 64 | int(record["position_low"])
        print(metadata["symbols"][record["book"]], f"{position / 10**metadata['decimals']['position']:.15g}")


if __name__ == "__main__":
    main()
