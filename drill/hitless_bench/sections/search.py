"""Finds a limit in few trials, since each takes ten seconds."""


def highest(holds, count, start, stride):
    """The highest of range(count) that holds, or -1. It strides out from `start` until it crosses, and then bisects."""
    low, high = -1, count
    at = start
    while high - low > 1:
        if holds(at):
            low = at
        else:
            high = at
        if high == count:
            at = min(low + stride, count - 1)
        elif low == -1:
            at = max(high - stride, 0)
        else:
            at = (low + high) // 2
        stride = max(stride, 2)
    return low
