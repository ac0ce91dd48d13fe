"""Reads the records of a replay as NumPy arrays, and prints each book's last position.

Usage: map_records.py DIRECTORY...

The command `rankscan` must be in PATH. It verifies the checksums, and selects one intact copy of each saved record.
"""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np

CHUNK_RECORD_COUNT = 1 << 16


def main() -> None:
    directories = sys.argv[1:]
    metadata = json.loads((Path(directories[0]) / "manifest.json").read_bytes())["metadata"]
    record_type = np.dtype(metadata["record_type"])
    latest = np.empty(0, record_type)
    with subprocess.Popen(["rankscan", "records", "--binary", "--", *directories], stdout=subprocess.PIPE) as export:
        assert export.stdout is not None
        while chunk := export.stdout.read(CHUNK_RECORD_COUNT * record_type.itemsize):
            records = np.concatenate([latest, np.frombuffer(chunk, record_type)])[::-1]
            latest = records[np.unique(records["book"], return_index=True)[1]]
    if export.returncode != 0:
        sys.exit(export.returncode)
    for record in latest:
        position = int(record["position_high"]) << 64 | int(record["position_low"])
        book_name = [metadata[key][record["book"]] for key in ("accounts", "symbols") if metadata.get(key)]
        print(*book_name, f"{position / 10**metadata['decimals']['position']:.15g}")


if __name__ == "__main__":
    main()
