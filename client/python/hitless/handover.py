"""Events between the library, which counts them as received, and the application.

A signal's handler may raise as soon as any call returns, even ours to the application. So there is one rule: a batch
that an exception destroys has not been received, and is given again. No other is.
"""

from operator import attrgetter

from . import native

_NOTHING = [], {True}, []


class _Batch(list):
    __slots__ = ("_guard",)

    # A loop runs over a copy, so that an exception in its body does not destroy the batch. No bytecode runs in these,
    # and so no signal's handler.
    _copy = property(list.copy)
    __iter__ = property(attrgetter("_copy.__iter__"))
    __reversed__ = property(attrgetter("_copy.__reversed__"))

    def __reduce__(self):
        return list, (self.copy(),)


class Handover:
    """Each method can be interrupted anywhere, and called again. None has a batch in a variable of its own, where a
    traceback would keep it from being destroyed."""

    def __init__(self):
        self.counts = []  # at most one: of the events that are still in the library's buffer
        self._state = _NOTHING  # the events; a set that their batch's guard empties; that batch, until it is given

    def keep(self, events: list) -> None:
        intact, ready = {True}, [_Batch(events)]
        ready[0]._guard = native.guard(intact)
        self._state = events, intact, ready

    def forget(self) -> None:
        self._state = _NOTHING

    def settle(self) -> bool:
        """Decides whether the last batch was received. Returns whether there are events to give."""
        events, intact, ready = self._state
        if not intact:
            for event in events:
                event.maybe_seen = True
            self.keep(events)
        elif not ready:
            self.forget()
        return self.may_have_events()

    def may_have_events(self) -> bool:
        return bool(self.counts) or self._state is not _NOTHING

    def give(self) -> list:
        return self._state[2].pop()
