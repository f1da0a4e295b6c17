"""What the program gives as a payload, a checkpoint, a key or a value."""


def as_bytes(buffer: bytes) -> bytes:
    """All the bytes of any buffer, however wide its items. Anything else, such as a number or text, is a TypeError."""
    return buffer if isinstance(buffer, bytes) else memoryview(buffer).tobytes()
