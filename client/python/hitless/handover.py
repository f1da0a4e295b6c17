"""Events between the library, which counts them as received, and the application.

A signal's handler may raise as soon as any call returns, even ours to the application, and on entry to any function.
So there is one rule: a batch that an exception destroys before an event was taken from it is given again. No other is.
"""

import dis
import gc
import struct
import sys
import weakref
from inspect import CO_COROUTINE
from itertools import chain
from types import FrameType

from . import native

_FATE = struct.Struct("=BQq")  # python_guard.cc: how, and at which code and instruction
_INTACT, _UNWOUND, _FREED_WITH_A_TRACEBACK, _NOT_YET_FREED = range(4)
_FILLERS = {dis.opmap.get(name) for name in ("CACHE", "PRECALL")}
# A program to whose frame something else refers, and that drops its batches unread, looks the same. It must get on.
_MOST_TRACEBACKS = 16
_MOST_VAIN_SEARCHES = 16  # Each walks the heap, and a program that queues its batches would pay for one at each.
_NOTHING = [], b"", [], 0


def _looping(method):
    # The first step of the loop clears the fate. No bytecode runs between that and its event, and so no handler.
    return lambda self: chain(iter(self._fate.clear, None), method(self))


def _taking(method):
    def take(self, *arguments):
        taken = method(self, *arguments)
        del self._fate[:]  # Last, and no call, after which a signal's handler could run.
        return taken

    return take


class _Batch(list):
    __slots__ = "_fate", "_guard", "__weakref__"

    __iter__, __reversed__ = _looping(list.__iter__), _looping(list.__reversed__)
    __getitem__, pop, copy = _taking(list.__getitem__), _taking(list.pop), _taking(list.copy)
    __radd__ = _taking(lambda *_: NotImplemented)  # The other list then reads this one directly.

    def __add__(self, other):
        return self.copy() + other

    def __reduce__(self):
        return list, (self.copy(),)


def _calls_under_way(frame) -> list:
    """The code and the instruction of each, from the innermost."""
    calls = []
    while frame:
        calls.append((frame.f_code, frame.f_lasti))
        frame = frame.f_back
    return calls


def _has_caught_none(calls: list, code_id: int, instruction: int) -> bool:
    """Whether a frame at that instruction is still in one of those calls, or is just using the result of the innermost,
    as in `len(client.receive())`. A traceback that refers to it is then older than the batch."""
    if any(id(code) == code_id and called == instruction for code, called in calls):
        return True
    return any(
        id(code) == code_id and called < instruction and _FILLERS.issuperset(code.co_code[called + 2 : instruction : 2])
        for code, called in calls[:1]
    )


def _may_free_an_exception(calls: list, code_id: int, instruction: int) -> bool:
    """A traceback that has passed a coroutine, or was handed to another thread, need not refer to the frame that frees
    it. So this is true at the end of an `except` clause, and in any code that was not among those calls, or is the
    event loop that runs them."""
    coroutines = [depth for depth, (code, _) in enumerate(calls) if code.co_flags & CO_COROUTINE]
    for code, _ in calls[: coroutines[-1] + 1] if coroutines else calls:
        if id(code) == code_id:
            names = [dis.opname[each] for each in code.co_code[: instruction + 1 : 2] if each != dis.EXTENDED_ARG]
            unbinds_its_name = names[-3:-1] == ["POP_EXCEPT", "LOAD_CONST"] and names[-1].startswith("STORE_")
            return names[-1:] == ["POP_EXCEPT"] or unbinds_its_name
    return True


def _is_held_only_by_ended_calls(reference: weakref.ref) -> bool:
    """As when a task or a future keeps an exception. Since Python 3.11 the collector names no frame that can go on."""
    batch = reference()
    if batch is None or sys.version_info < (3, 11):
        return False
    holders = gc.get_referrers(batch)
    others = sys.getrefcount(batch) - 2  # our variable, and the argument
    return 0 < others == len(holders) and all(type(each) is FrameType for each in holders) and bool(batch._fate)


def _comes_again(how: int, tracebacks: int) -> bool:
    return how == _UNWOUND or (how == _FREED_WITH_A_TRACEBACK and tracebacks < _MOST_TRACEBACKS)


class Handover:
    """Each method can be interrupted anywhere, and called again. None leaves a batch that can be given in a variable of
    its own, where a traceback would keep it."""

    def __init__(self):
        self.counts = []  # at most one: of the events that are still in the library's buffer
        # The events; their batch's fate; that batch, until it is given; how many were freed with a traceback.
        self._state = _NOTHING
        self._calls = []  # of the application, when it was given the last batch
        self._given = None  # a weak reference to that batch
        self._vain_searches = 0

    def keep(self, events: list, tracebacks: int = 0) -> None:
        fate, ready = bytearray(_FATE.pack(_NOT_YET_FREED, 0, 0)), [_Batch(events)]
        ready[0]._fate, ready[0]._guard = fate, native.guard(fate, gc.get_referrers)
        self._state = events, fate, ready, tracebacks

    def forget(self) -> None:
        self._state = _NOTHING

    def settle(self, only_if_sure: bool = False) -> bool:
        """Decides whether the last batch was received. Returns whether there are events to give."""
        events, fate, ready, tracebacks = self._state
        how = self._judge(bytes(fate))  # Another thread may be taking an event.
        if how == _NOT_YET_FREED and not ready and self._vain_searches < _MOST_VAIN_SEARCHES:
            if _is_held_only_by_ended_calls(self._given):
                how = _FREED_WITH_A_TRACEBACK
            else:
                self._vain_searches += 1
                how = self._judge(bytes(fate))
        if how == _NOT_YET_FREED and only_if_sure:
            return bool(self.counts or ready)
        if _comes_again(how, tracebacks):
            for event in events:
                event.maybe_seen = True
            self.keep(events, tracebacks + (how == _FREED_WITH_A_TRACEBACK))
        elif not ready:
            self.forget()
        return self.may_have_events()

    def owes_events(self) -> bool:
        """What settle() would return. This decides nothing."""
        _, fate, ready, tracebacks = self._state
        return bool(self.counts or ready) or _comes_again(self._judge(bytes(fate)), tracebacks)

    def is_in_doubt(self) -> bool:
        """Whether an exception may yet destroy the last batch before an event has been taken from it."""
        return self._state[1][:1] == bytes([_NOT_YET_FREED])

    def may_have_events(self) -> bool:
        return bool(self.counts) or self._state is not _NOTHING

    def untaken(self) -> list:
        """The last batch's events, unless one has been taken from it. This decides nothing."""
        events, fate, *_ = self._state
        return events if fate else []

    def give(self) -> list:
        self._calls = _calls_under_way(sys._getframe(1).f_back)
        self._given = weakref.ref(self._state[2][0])
        return self._state[2].pop()

    def _judge(self, fate: bytes) -> int:
        if not fate:
            return _INTACT
        how, code, instruction = _FATE.unpack(fate)
        if how == _INTACT and _may_free_an_exception(self._calls, code, instruction):
            how = _FREED_WITH_A_TRACEBACK
        return _INTACT if how == _FREED_WITH_A_TRACEBACK and _has_caught_none(self._calls, code, instruction) else how
