"""What the library tells an application. hitless/types.h describes each event."""

import ctypes
import enum
import struct
from dataclasses import dataclass, field
from typing import NamedTuple

from . import entries, native


class CloseReason(enum.Enum):
    SHUTDOWN = 0
    PEER_ABORTED = 1
    PEER_RESTARTED = 2
    PEER_UNREACHABLE = 3
    PROTOCOL_VIOLATION = 4
    APPLICATION_ABORTED = 5
    GATEWAY_FAILED = 6
    OPERATOR_ABORTED = 7


class MessageName(NamedTuple):
    """The same whenever a message comes again, live or from a spool."""

    lineage: int
    local_tag: int
    peer_tag: int
    tsn: int


class Answer(enum.Enum):
    DONE = 0
    NOT_PERMITTED = 1
    IN_USE = 2
    NO_ROOM = 3
    REFUSED = 4
    UNREACHABLE = 5
    CANCELLED = 6


class Mistake(enum.Enum):
    """Why a request is invalid."""

    NO_SUCH_STREAM = 1
    EMPTY_MESSAGE = 2
    MESSAGE_TOO_LARGE = 3
    CHECKPOINT_TOO_LARGE = 4
    COMMIT_TOO_LARGE = 5
    NOT_PER_ASSOCIATION = 6
    BAD_ADDRESS = 7
    BAD_PORT = 8
    NO_CONTEXT = 9
    NO_SUCH_TICKET = 10
    BAD_ENTRY = 11
    GATEWAY_TOO_OLD = 12
    # Only in Python.
    EVENTS_NOT_TAKEN = 100
    OUT_OF_RANGE = 101


class PathFigures(NamedTuple):
    """Times are in seconds."""

    peer_address: str
    primary: bool
    confirmed: bool
    up: bool
    round_trip: float
    rto: float
    congestion_window: int
    mtu: int


class Figures(NamedTuple):
    peer_window: int
    unacknowledged_chunks: int
    queued_bytes: int
    unread_bytes: int
    fragment_size: int
    paths: list[PathFigures]


class Progress(NamedTuple):
    """An association's events up to the sequence `through` are consumed."""

    association: int
    through: int = 0
    checkpoint: bytes | None = None


@dataclass
class Event:
    maybe_seen: bool = field(default=False, kw_only=True)
    sequence: int = field(default=0, kw_only=True, compare=False)


@dataclass
class Message(Event):
    """A message that has been received, or one to send."""

    association: int
    payload: bytes
    stream: int = 0
    payload_protocol: int = 0
    unordered: bool = False
    context: int = 0
    name: MessageName | None = field(default=None, compare=False)  # of one that has been received


@dataclass
class Up(Event):
    association: int
    peer_addresses: list[str]
    peer_port: int
    local_port: int
    inbound_streams: int
    outbound_streams: int
    restart_of: int
    context: int = 0
    local_addresses: list[str] = field(default_factory=list)
    checkpoint: bytes = b""
    unreachable_addresses: list[str] = field(default_factory=list)


@dataclass
class Down(Event):
    association: int
    reason: CloseReason
    inbound_may_be_missing: bool
    sends_may_be_missing: bool
    abort_cause: int = 0
    abort_information: bytes = b""
    unconfirmed: bool = False


@dataclass
class PathChanged(Event):
    association: int
    peer_address: str
    up: bool


@dataclass
class SendFailed(Event):
    message: Message
    never_sent: bool  # otherwise its outcome is unknown
    name: int = field(default=0, compare=False)


@dataclass
class Resumed(Event):
    checkpoint: bytes
    associations: list[Up]
    fresh: bool
    generation: int = 0
    workers: int = 0
    table: dict[entries.Name, bytes] = field(default_factory=dict, repr=False)  # by (association, key)
    worker: int = 0


@dataclass
class TableChanged(Event):
    changes: dict[entries.Name, bytes | None]  # None for a deletion


@dataclass
class Deposed(Event):
    pass


@dataclass
class Lost(Event):
    pass


@dataclass
class Spooled(Event):
    lineage: int
    checkpoint: bytes
    messages: int
    sends: int
    exact: bool
    late: bool
    damaged: bool


@dataclass
class Accepted(Event):
    """The requests from `first` to `ticket` are safe."""

    ticket: int
    first: int = field(default=0, compare=False)


@dataclass
class Writable(Event):
    association: int


@dataclass
class Refused(Event):
    endpoint: str
    reason: str


@dataclass
class WalResumed(Event):
    """It never comes. Programs may still name it."""

    number: int


@dataclass
class SpoolWaits(Event):
    """A spool cannot be read until a machine returns, or is given up."""

    reason: str


@dataclass
class Reachability(Event):
    reachable: bool
    reason: str


@dataclass
class Answered(Event):
    context: int
    answer: Answer


def _unsent(event: native.Event) -> Message:
    flat = event.message
    payload = ctypes.string_at(flat.payload, flat.size)
    return Message(flat.association, payload, flat.stream, flat.payload_protocol, bool(flat.unordered), flat.context)


def _associations(event: native.Event) -> list[Up]:
    return [
        Up(
            flat.association,
            flat.peer_addresses.decode().split(),
            flat.peer_port,
            flat.local_port,
            flat.inbound_streams,
            flat.outbound_streams,
            flat.restart_of,
            event.contexts[index],
            event.local_addresses[index].decode().split(),
            _checkpoint(event.progress[index]),
            event.unreachable_addresses[index].decode().split(),
        )
        for index, flat in enumerate(event.associations[: event.association_count])
    ]


def _checkpoint(event: native.Event | native.Progress) -> bytes:
    return ctypes.string_at(event.checkpoint, event.checkpoint_size)


def _entries(event: native.Event) -> dict:
    # string_at takes no more than 2 GiB.
    size = event.entries.size
    packed = (
        ctypes.string_at(event.entries.packed, size)
        if size < 2**31
        else bytes((ctypes.c_char * size).from_address(event.entries.packed))
    )
    return entries.unpack(packed)


def _has(event: native.Event, flag: int) -> bool:
    return bool(event.flags & flag)


_CONVERTERS = {
    native.UP: lambda flat: _associations(flat)[0],
    native.DOWN: lambda flat: Down(
        flat.association,
        CloseReason(flat.reason),
        _has(flat, native.INBOUND_MAY_BE_MISSING),
        _has(flat, native.SENDS_MAY_BE_MISSING),
        flat.abort_cause,
        ctypes.string_at(flat.abort_information, flat.abort_information_size),
        _has(flat, native.UNCONFIRMED),
    ),
    native.PATH_CHANGED: lambda flat: PathChanged(
        flat.association, flat.peer_address.decode(), _has(flat, native.PATH_UP)
    ),
    native.SEND_FAILED: lambda flat: SendFailed(_unsent(flat), _has(flat, native.NEVER_SENT), flat.send_name),
    native.RESUMED: lambda flat: Resumed(
        _checkpoint(flat),
        _associations(flat),
        _has(flat, native.FRESH),
        flat.generation,
        flat.workers,
        _entries(flat),
        flat.worker,
    ),
    native.TABLE_CHANGED: lambda flat: TableChanged(_entries(flat)),
    native.DEPOSED: lambda flat: Deposed(),
    native.LOST: lambda flat: Lost(),
    native.SPOOLED: lambda flat: Spooled(
        flat.name.lineage,
        _checkpoint(flat),
        flat.spooled_messages,
        flat.spooled_sends,
        _has(flat, native.EXACT),
        _has(flat, native.LATE),
        _has(flat, native.DAMAGED),
    ),
    native.ACCEPTED: lambda flat: Accepted(flat.ticket, flat.first_ticket),
    native.WRITABLE: lambda flat: Writable(flat.association),
    native.ANSWERED: lambda flat: Answered(flat.contexts[0], Answer(flat.answer)),
    native.REACHABILITY: lambda flat: Reachability(_has(flat, native.REACHABLE), flat.refusal.decode(errors="replace")),
    native.SPOOL_WAITS: lambda flat: SpoolWaits(flat.refusal.decode(errors="replace")),
    native.WAL_RESUMED: lambda flat: WalResumed(flat.generation),
    native.REFUSED: lambda flat: Refused(flat.endpoint.decode(), flat.refusal.decode(errors="replace")),
}


def figures_from_native(flat: native.Figures) -> Figures:
    paths = [
        PathFigures(
            path.peer_address.decode(),
            bool(path.primary),
            bool(path.confirmed),
            bool(path.up),
            path.round_trip_us / 1e6,
            path.rto_us / 1e6,
            path.congestion_window,
            path.mtu,
        )
        for path in flat.paths[: flat.path_count]
    ]
    return Figures(
        flat.peer_window, flat.unacknowledged_chunks, flat.queued_bytes, flat.unread_bytes, flat.fragment_size, paths
    )


def from_native(flat: native.Event) -> Event:
    """Any but a message. One of a later library's types is a plain Event, which programs pass over."""
    event = _CONVERTERS.get(flat.type, lambda _: Event())(flat)
    event.sequence = flat.sequence
    event.maybe_seen = _has(flat, native.MAYBE_SEEN)
    return event


def all_from_native(address: int, stride: int, count: int) -> list[Event]:
    """The events of an array. Nearly all are messages, for which this makes no call of Python's or of ctypes'."""
    memory = ctypes.cast(address, ctypes.POINTER(ctypes.c_char))
    fields = struct.iter_unpack(native.fields_of_message_event(stride), memory[: stride * count])
    converted: list[Event] = []
    new, new_tuple = object.__new__, tuple.__new__
    for kind, flags, association, _, at, size, protocol, stream, unordered, lineage, ours, peers, tsn, number in fields:
        if kind != native.MESSAGE:
            converted.append(from_native(native.Event.from_address(address + stride * len(converted))))
            continue
        message = new(Message)
        message.maybe_seen = flags & native.MAYBE_SEEN != 0
        message.sequence = number
        message.association = association
        message.payload = memory[at - address : at - address + size]  # type: ignore[assignment]
        message.stream = stream
        message.payload_protocol = protocol
        message.unordered = unordered != 0
        message.context = 0
        message.name = new_tuple(MessageName, (lineage, ours, peers, tsn))
        converted.append(message)
    return converted
