"""Gives each test cores of its own, as many as its suite's weight says."""

import os
from collections import Counter
from collections.abc import Iterable

from weights import weight_of

ALL_CORES = sorted(os.sched_getaffinity(0))


class Cores:
    """Which cores are free, and how many each suite holds."""

    def __init__(self, cores: Iterable[int]) -> None:
        self.free = list(cores)
        self.count = len(self.free)
        self.held: Counter[str] = Counter()

    def wanted_by(self, suite: str) -> int:
        return min(weight_of(suite).cores, self.count)

    def next_to_start(self, waiting: list[str]) -> int | None:
        """The place of the first waiting suite that may take more cores, if those are free. No lighter one may pass it.

        A suite gets half of the cores at most, so that tests which need the same thing do not all run together.
        """
        for place, suite in enumerate(waiting):
            wanted = self.wanted_by(suite)
            if not self.held[suite] or self.held[suite] + wanted <= self.count / 2:
                return place if wanted <= len(self.free) else None
        return None

    def take(self, suite: str) -> list[int]:
        taken = [self.free.pop() for _ in range(self.wanted_by(suite))]
        self.held[suite] += len(taken)
        return taken

    def give_back(self, suite: str, cores: list[int]) -> None:
        self.held[suite] -= len(cores)
        self.free += cores
