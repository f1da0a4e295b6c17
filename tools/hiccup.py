"""A short shortage of processor time, as a busy host causes, and whether the pair has caught up with it."""

import multiprocessing
import time
from pathlib import Path

import numpy as np

import overload
import timeline

PERCENT = 30
AT_S = 4
FOR_S = 2
CATCH_UP_S = 3
DURATION_S = AT_S + FOR_S + CATCH_UP_S + 2
LONGEST_WAIT_MS = 1200  # twice the work that is lost
LONGEST_WAIT_AFTERWARDS_MS = 500


def steal_later(core: int) -> None:
    time.sleep(AT_S)
    overload.steal(core, PERCENT, FOR_S)


def start(cores: set[int]) -> None:
    """Is called as the load begins."""
    for core in cores:
        multiprocessing.Process(target=steal_later, args=(core,), daemon=True).start()


def judge(run: Path) -> str:
    """Whether the messages of both directions were in time, and the longest waits of those due in each second."""
    passes, lines = True, []
    for way, folder in (("in", "application"), ("out", "peers")):
        messages = timeline.deliveries(run / folder)
        second = (messages["due"] - messages["due"].min()) // 1_000_000_000
        wait_ms = (messages["at"] - messages["due"]) / timeline.MS
        longest = [wait_ms[second == each].max() for each in range(second.max() + 1)]
        passes &= max(longest[AT_S:]) <= LONGEST_WAIT_MS
        passes &= max(longest[AT_S + FOR_S + CATCH_UP_S :]) <= LONGEST_WAIT_AFTERWARDS_MS
        counts = np.bincount(messages["association"])
        rank = (counts > counts[messages["association"][np.argmax(wait_ms * (second >= AT_S))]]).sum()
        lines.append(f"{way} {' '.join(f'{each:.0f}' for each in longest)} (rank {rank})")
    return f"hiccup {'passes' if passes else 'FAILS'}: {'; '.join(lines)}"
