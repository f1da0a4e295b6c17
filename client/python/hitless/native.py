"""hitless/hitless.h, restated for ctypes."""

import ctypes
import functools
import struct
from ctypes import POINTER, c_char_p, c_int, c_size_t, c_ssize_t, c_uint8, c_uint16, c_uint32, c_uint64, c_void_p
from pathlib import Path

MANUAL_COMMIT, REPORT_ACCEPTANCE, PER_ASSOCIATION, WORKER = 1, 2, 4, 8
MAYBE_SEEN, LATE, NEVER_SENT, INBOUND_MAY_BE_MISSING, SENDS_MAY_BE_MISSING, FRESH = 1, 2, 4, 8, 16, 32
EXACT, DAMAGED, PATH_UP, REACHABLE, UNCONFIRMED = 64, 128, 256, 512, 1024
MESSAGE, UP, DOWN, SEND_FAILED, RESUMED, DEPOSED, LOST, SPOOLED, ACCEPTED, WRITABLE, REFUSED, ANSWERED = range(12)
PATH_CHANGED, REACHABILITY, WAL_RESUMED, TABLE_CHANGED, SPOOL_WAITS = range(12, 17)
OK, QUEUE_FULL, NO_ASSOCIATION, INVALID, NOT_OWNER, TIMED_OUT, STATE_LOST = range(7)
NO_SPOOL, END_OF_SPOOL, SPOOL_DAMAGED, TABLE_FULL = range(7, 11)


class Options(ctypes.Structure):
    _fields_ = [
        ("size", c_size_t),
        ("application", c_char_p),
        ("endpoints", POINTER(c_char_p)),
        ("endpoint_count", c_size_t),
        ("key_file", c_char_p),
        ("certificate_file", c_char_p),
        ("private_key_file", c_char_p),
        ("authority_file", c_char_p),
        ("receive_buffer", c_size_t),
        ("silence_timeout_ms", c_uint32),
        ("flags", c_uint32),
        ("pair", c_char_p),
    ]


class Message(ctypes.Structure):
    _fields_ = [
        ("association", c_uint64),
        ("context", c_uint64),
        ("payload", c_void_p),
        ("size", c_size_t),
        ("payload_protocol", c_uint32),
        ("stream", c_uint16),
        ("unordered", c_uint16),
    ]


class Association(ctypes.Structure):
    _fields_ = [
        ("association", c_uint64),
        ("restart_of", c_uint64),
        ("peer_addresses", c_char_p),
        ("peer_port", c_uint16),
        ("local_port", c_uint16),
        ("inbound_streams", c_uint16),
        ("outbound_streams", c_uint16),
    ]


class Name(ctypes.Structure):
    _fields_ = [("lineage", c_uint64), ("local_tag", c_uint32), ("peer_tag", c_uint32), ("tsn", c_uint64)]


class Tuning(ctypes.Structure):
    _fields_ = [
        ("outbound_streams", c_uint16),
        ("inbound_streams", c_uint16),
        ("path_max_retransmissions", c_uint16),
        ("association_max_retransmissions", c_uint16),
        ("init_max_retransmissions", c_uint16),
        ("rto_initial_ms", c_uint32),
        ("rto_min_ms", c_uint32),
        ("rto_max_ms", c_uint32),
        ("heartbeat_interval_ms", c_uint32),
    ]


class Progress(ctypes.Structure):
    _fields_ = [
        ("association", c_uint64),
        ("through", c_uint64),
        ("checkpoint", c_void_p),
        ("checkpoint_size", c_size_t),
    ]


class Entries(ctypes.Structure):
    _fields_ = [("packed", c_void_p), ("size", c_size_t)]


class Event(ctypes.Structure):
    _fields_ = [
        ("type", c_int),
        ("flags", c_uint32),
        ("association", c_uint64),
        ("message", Message),
        ("associations", POINTER(Association)),
        ("association_count", c_size_t),
        ("checkpoint", c_void_p),
        ("checkpoint_size", c_size_t),
        ("ticket", c_uint64),
        ("endpoint", c_char_p),
        ("refusal", c_char_p),
        ("reason", c_int),
        ("name", Name),
        ("spooled_messages", c_uint64),
        ("spooled_sends", c_uint64),
        ("answer", c_int),
        ("contexts", POINTER(c_uint64)),
        ("local_addresses", POINTER(c_char_p)),
        ("peer_address", c_char_p),
        ("abort_information", c_void_p),
        ("abort_information_size", c_size_t),
        ("abort_cause", c_uint16),
        ("sequence", c_uint64),
        ("progress", POINTER(Progress)),
        ("generation", c_uint64),
        ("workers", c_uint32),
        ("unreachable_addresses", POINTER(c_char_p)),
        ("first_ticket", c_uint64),
        ("send_name", c_uint64),
        ("entries", Entries),
        ("worker", c_uint32),
    ]


class Error(ctypes.Structure):
    _fields_ = [("reason", c_char_p), ("mistake", c_int), ("send", c_ssize_t), ("stalled_ms", c_uint32)]


class PathFigures(ctypes.Structure):
    _fields_ = [
        ("peer_address", c_char_p),
        ("round_trip_us", c_uint64),
        ("rto_us", c_uint64),
        ("congestion_window", c_uint32),
        ("mtu", c_uint32),
        ("primary", c_uint8),
        ("confirmed", c_uint8),
        ("up", c_uint8),
    ]


class Figures(ctypes.Structure):
    _fields_ = [
        ("peer_window", c_uint32),
        ("unacknowledged_chunks", c_uint32),
        ("queued_bytes", c_uint64),
        ("unread_bytes", c_uint64),
        ("fragment_size", c_uint32),
        ("paths", POINTER(PathFigures)),
        ("path_count", c_size_t),
    ]


# ctypes takes longer for one field than struct does for a whole structure. So these are for what comes in thousands.
MESSAGE_FIELDS = struct.Struct("@QQPNIHH")
PROGRESS_FIELDS = struct.Struct("@QQPN")


@functools.cache
def fields_of_message_event(stride: int) -> str:
    """The format of an Event's type, flags, message, name and sequence, in an array that has that stride."""
    pieces, end = ["@"], 0
    for field, codes in (
        (Event.type, "iI"),
        (Event.message, MESSAGE_FIELDS.format[1:]),
        (Event.name, "QIIQ"),
        (Event.sequence, "Q"),
    ):
        pieces.append(f"{field.offset - end}x{codes}")
        end = field.offset + struct.calcsize(codes)
    return "".join(pieces) + f"{stride - end}x"


_NAME = "libhitless.so.2"
_IN_BUILD_TREE = Path(__file__).parent.parent / _NAME
_library = ctypes.CDLL(str(_IN_BUILD_TREE) if _IN_BUILD_TREE.exists() else _NAME)


def _function(name, result, *arguments):
    return ctypes.CFUNCTYPE(result, *arguments)((f"hitless_{name}", _library))


_TICKET = POINTER(c_uint64)
open_client = _function("open", c_void_p, POINTER(Options), c_char_p, c_size_t)
close = _function("close", None, c_void_p)
receive = _function("receive", c_size_t, c_void_p, c_size_t, c_int)
event_at = _function("event_at", c_void_p, c_void_p, c_size_t)
descriptor = _function("descriptor", c_int, c_void_p)
ownership = _function("ownership", c_uint64, c_void_p)
send = _function("send_within", c_int, c_void_p, c_uint64, c_char_p, c_int, _TICKET)
full_association = _function("full_association", c_uint64)
last_error = _function("last_error", POINTER(Error))
_COMMIT = c_char_p, c_size_t, c_char_p, c_size_t, Entries, c_int, _TICKET
commit = _function("commit_within", c_int, c_void_p, c_uint64, *_COMMIT)
commit_progress = _function("commit_progress_within", c_int, c_void_p, c_uint64, c_char_p, c_size_t, *_COMMIT)
shutdown = _function("shutdown", c_int, c_void_p, c_uint64, _TICKET)
abort = _function("abort", c_int, c_void_p, c_uint64, _TICKET)
listen = _function("listen", c_int, c_void_p, c_uint16, c_uint64, POINTER(Tuning), _TICKET)
stop_listening = _function("stop_listening", c_int, c_void_p, c_uint16, _TICKET)
connect = _function("connect", c_int, c_void_p, c_char_p, c_uint16, c_uint64, c_uint16, POINTER(Tuning), _TICKET)
hold_dial = _function("hold_dial", c_int, c_void_p, c_char_p, c_uint16, c_int, c_uint64, _TICKET)
inspect = _function("inspect", c_int, c_void_p, c_uint64, c_int, POINTER(POINTER(Figures)))
mark = _function("mark", c_int, c_void_p, c_int, _TICKET)
await_acceptance = _function("await_acceptance", c_int, c_void_p, c_uint64, c_int)
finish = _function("finish", c_int, c_void_p, c_int)
read_spool = _function("read_spool", c_int, c_void_p, c_size_t, c_int, POINTER(c_size_t))
release_spool = _function("release_spool", c_int, c_void_p, c_int)
describe = _function("describe", c_char_p, c_int)
