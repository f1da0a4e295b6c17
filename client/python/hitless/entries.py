"""Entries of the application's table, as a dict and as the library packs them (src/mailbox/table_entry.h)."""

import struct
from collections.abc import Mapping

from .buffers import as_bytes

Name = tuple[int, bytes]  # the association and the key
Changes = Mapping[Name, bytes | None]  # None deletes

_HEADER = struct.Struct("<QIH")
_DELETED = 0xFFFFFFFF


def pack(changes: Changes) -> bytes:
    """Raises struct.error if a number does not fit."""
    header = _HEADER.pack
    pieces: list[bytes] = []
    for (association, key), value in changes.items():
        key = as_bytes(key)
        if value is None:
            pieces += header(association, _DELETED, len(key)), key
        else:
            value = as_bytes(value)
            pieces += header(association, len(value), len(key)), key, value
    return b"".join(pieces)


def unpack(packed: bytes) -> dict[Name, bytes | None]:
    header, header_size, size = _HEADER.unpack_from, _HEADER.size, len(packed)
    entries: dict[Name, bytes | None] = {}
    end = 0
    while end < size:
        association, value_size, key_size = header(packed, end)
        key_at = end + header_size
        value_at = end = key_at + key_size
        if value_size == _DELETED:
            entries[association, packed[key_at:value_at]] = None
        else:
            end += value_size
            entries[association, packed[key_at:value_at]] = packed[value_at:end]
    return entries
