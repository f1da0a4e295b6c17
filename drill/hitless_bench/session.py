"""Runs the trials that have no result yet. One that has is never run again, however it ended."""

import functools
import os
import queue
import re
import secrets
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from . import builds, trial as trials
from .result import Result

_CORES_PER_MACHINE = 4


class LimitReached(Exception):
    pass


class Session:
    def __init__(self, tools, store, origin, options):
        self.origin = origin
        self.made = []
        self._tools = tools
        self._store = store
        self._options = options
        self._started = 0
        self._lock = threading.Lock()

    def in_turn(self, subjects, run):
        """Each run begins with another subject, so that a machine that drifts favours none of them."""
        chosen = [each for each in subjects if each in self._options.subjects]
        return [chosen[(run - 1 + index) % len(chosen)] for index in range(len(chosen))]

    def pinned(self, cores=_CORES_PER_MACHINE):
        """The drill's options for machines with cores of their own. The load generator keeps at least half."""
        return "--cores", min(cores, self.origin.cores // 4)

    def earlier(self, **wanted):
        return self._store.find(origin=self.origin, **wanted)

    def measure(self, trial, run, cores=None):
        name = {"section": trial.section, "case": trial.case, "subject": trial.subject, "run": run}
        with self._lock:
            if known := self.earlier(**name):
                return known[-1]
            if self._started == self._options.limit:
                raise LimitReached
            self._started += 1
        seed = secrets.randbelow(100_000)
        log = self._tools.parent / "bench/logs" / ("-".join(map(str, name.values())) + ".log")
        log.parent.mkdir(parents=True, exist_ok=True)
        result = Result(self.origin, **name, seed=seed, **trials.play(trial, self._drill(trial, seed, cores), log))
        with self._lock:
            self._store.add(result)
            self.made.append(result)
            print(result.to_json(), file=sys.stderr, flush=True)
        return result

    def measure_all(self, independent, run, cores_each=None):
        """Runs several at a time, on disjoint cores, if asked to or if `cores_each` leaves room."""
        cores = sorted(os.sched_getaffinity(0))
        jobs = min(len(cores), self._options.jobs or max(1, len(cores) // (cores_each or len(cores))))
        free = queue.SimpleQueue()
        for job in range(jobs):
            free.put(cores[job * len(cores) // jobs : (job + 1) * len(cores) // jobs])

        def measure_on_free_cores(trial):
            taken = free.get()
            try:
                self.measure(trial, run, taken)
            finally:
                free.put(taken)

        with ThreadPoolExecutor(jobs) as pool:
            list(pool.map(measure_on_free_cores, (each for each in independent if self._is_wanted(each))))

    def _is_wanted(self, trial):
        return re.search(self._options.cases, trial.case)

    def _drill(self, trial, seed, cores):
        command = ["taskset", "-c", ",".join(map(str, cores))] if cores else []
        command += [self._tools / "hitless-drill", "--seed", seed, "--scale", self.origin.scale]
        if trial.subject == "first":
            return [*command, "--bin", self._first]
        return command if trial.subject == "pair" else [*command, f"--{trial.subject}"]

    @functools.cached_property
    def _first(self):
        return self._options.first or builds.build_first(self._tools.parent / "bench")
