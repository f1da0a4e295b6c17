"""Events between the library and the program.

An event is the program's once it has been taken from its batch, and every other event comes again. So the events stay
in a queue of the client's, and a batch is only a view of that queue.
"""

import copy
import itertools
import logging
import operator
from collections.abc import Iterable, Iterator
from typing import Any, TypeVar, overload

from .events import Event

_UNREAD_BATCHES_BEFORE_WARNING = 100
_Kind = TypeVar("_Kind", bound=Event)


class Batch:
    """What receive() and read_spool() return. A loop takes its events one at a time, and `list(batch)` takes all.

    An index takes the events up to that one. The length, a comparison and repr() take none. A second loop begins with
    the events that the first one took. If two batches show the same event, the first to take it has it.
    """

    def __init__(self, shown: list[Event], source: Iterator[Event]):
        self._shown = shown
        # These iterators are native, so no signal's handler runs between the taking of an event and the loop's body.
        [self._start] = itertools.tee(itertools.islice(source, len(shown)), 1)

    def __iter__(self) -> Iterator[Event]:
        return copy.copy(self._start)

    def __len__(self) -> int:
        return len(self._shown)

    @overload
    def __getitem__(self, index: int) -> Event:
        ...

    @overload
    def __getitem__(self, index: slice) -> list[Event]:
        ...

    def __getitem__(self, index: int | slice) -> Event | list[Event]:
        places = range(len(self))[index]
        if isinstance(places, int):
            return list(itertools.islice(self, places + 1))[places]
        taken = list(itertools.islice(self, max(places, default=-1) + 1))
        return [taken[place] for place in places]

    def __reversed__(self) -> Iterator[Event]:
        return reversed(list(self))

    def __contains__(self, event: object) -> bool:
        return event in self._shown

    def __eq__(self, other: object) -> bool:
        return self._shown == (other._shown if isinstance(other, Batch) else other)

    def __add__(self, other: Iterable[Event]) -> list[Event]:
        return [*self, *other]

    def __repr__(self) -> str:
        return f"Batch({self._shown!r})"

    def __reduce__(self) -> tuple[Any, ...]:
        return list, (list(self),)


class EventQueue:
    """The events that the library has handed over and the program has not taken.

    A signal's handler may raise anywhere, so each method can be interrupted and called again.
    """

    def __init__(self) -> None:
        self.counts: list[int] = []  # at most one: of the events that are still in the library's buffer
        self._unread = 0, 0  # how many events were untaken at the last batch, and at how many batches in a row
        self.replace([])

    def replace(self, events: list[Event]) -> None:
        last_places = dict(zip(map(type, events), itertools.count()))
        self._state, self._unread = (events, iter(events), last_places), (0, 0)

    def __bool__(self) -> bool:
        return bool(self.counts) or self.untaken() > 0

    def untaken(self) -> int:
        return operator.length_hint(self._state[1])

    def holds(self, kind: type[Event]) -> bool:
        events, source, last_places = self._state
        return last_places.get(kind, -1) >= len(events) - operator.length_hint(source)

    def first_untaken(self, kind: type[_Kind]) -> _Kind | None:
        if not self.holds(kind):
            return None
        events, source, _ = self._state
        untaken = events[len(events) - operator.length_hint(source) :]
        return next((event for event in untaken if isinstance(event, kind)), None)

    def show(self, limit: int) -> Batch:
        events, source, _ = self._state
        untaken = operator.length_hint(source)
        self._unread = untaken, (self._unread[1] + 1 if self._unread[0] == untaken else 0)
        if self._unread[1] == _UNREAD_BATCHES_BEFORE_WARNING:
            logging.getLogger("hitless").warning(
                "the same %d events come again and again, because the program takes none from their batch; "
                "loop over each batch, or call list() on it",
                untaken,
            )
        return Batch(events[len(events) - untaken :][: max(limit, 1)], source)
