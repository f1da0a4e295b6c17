"""Looks into a copy of a WAL, without the gateway's help. See src/host/wal/wal_file.h for the format."""

import re
import struct
from pathlib import Path

SECTOR, STAMP, PLACE, BLOCK, FILE = 512, 20, 16, 4096, 4 << 20


def has_hole(folder: Path) -> bool:
    """Whether the copy itself shows that it lacks bytes which had been synced.

    `cp` reads a file from its start, so the parity at its end, the next file or the manifest may know of later syncs.
    """
    files = {}
    manifest = b"".join(path.read_bytes() for path in folder.glob("00000000.synced"))
    listed = {folder / name.decode() for name in re.findall(rb"[0-9a-f]{8}\.wal", manifest)}
    if not all(path.exists() for path in listed):
        return True
    for path in folder.glob("*.wal"):
        content = path.read_bytes()
        parities = [content[at : at + BLOCK] for at in (FILE - 2 * BLOCK, FILE - BLOCK)]
        if any(content[:PLACE]) and all(content[:PLACE] in parity for parity in parities):
            synced = min(struct.unpack_from("<Q", parity)[0] for parity in parities)
            files[struct.unpack_from("<QQ", content)] = content, synced
        elif path in listed:
            return True
    for (segment, offset), (content, synced) in files.items():
        distances = [later - offset for other, later in files if other == segment and 0 < later - offset < FILE]
        size = min(distances, default=synced)
        last = (size - 1) // (SECTOR - STAMP) * SECTOR
        if size > 0 and content[last : last + STAMP] != content[:STAMP]:
            return True
    return False
