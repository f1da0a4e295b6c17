"""The Hitless client library. docs/writing-an-application.md is the guide."""

from .client import Client, Error, InvalidRequest, NoAssociation, NotOwner, QueueFull, StateLost, TimedOut
from .events import (
    Accepted,
    CloseReason,
    Deposed,
    Down,
    Event,
    Lost,
    Message,
    Recovered,
    Refused,
    Resumed,
    SendFailed,
    Up,
    Writable,
)

__all__ = [
    "Accepted",
    "Client",
    "CloseReason",
    "Deposed",
    "Down",
    "Error",
    "Event",
    "InvalidRequest",
    "Lost",
    "Message",
    "NoAssociation",
    "NotOwner",
    "QueueFull",
    "Recovered",
    "Refused",
    "Resumed",
    "SendFailed",
    "StateLost",
    "TimedOut",
    "Up",
    "Writable",
]
