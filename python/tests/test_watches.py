"""A watch has no gaps, and a connection outlives any interruption."""

import contextlib
import faulthandler
import random
import signal
import unittest
from dataclasses import dataclass

from keelson import KeyIndex

from .cluster import connection


@dataclass(frozen=True)
class Cell:
    number: int
    data: bytes = b""


BY_NUMBER = KeyIndex({"number": int})


class Alarm(BaseException): ...


def interrupt(work, seconds):
    """Repeats some work until a signal's handler raises in it."""

    def ring(*_):
        raise Alarm

    earlier = signal.signal(signal.SIGALRM, ring)
    try:
        with contextlib.suppress(Alarm):
            # It repeats, since Python misses a signal that comes just before a wait begins.
            signal.setitimer(signal.ITIMER_REAL, seconds, 5)
            while True:
                work()
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, earlier)


class WatchTest(unittest.TestCase):
    def setUp(self):
        faulthandler.dump_traceback_later(180, exit=True)
        self.addCleanup(faulthandler.cancel_dump_traceback_later)
        self.db = connection("ada")
        self.table = self.db.update(lambda tx: tx.create_table(Cell, BY_NUMBER))

    def create(self, count, data=b""):
        cells = [Cell(number, data) for number in range(count)]
        return self.db.update(lambda tx: tx.create_all(Cell, cells, self.table))

    def change(self, refs, number=-1):
        return self.db.write(lambda tx: [tx.put(ref, Cell(number)) for ref in refs])

    def test_a_loop_that_is_left_leaves_the_rest_in_the_watch(self):
        refs = self.create(4)
        with self.db.watch(refs) as watch:
            self.change(refs[:3])
            told = [next(iter(watch)).ref]
            self.change(refs[3:])
            while refs[3] not in told:
                told += [change.ref for change in watch.changes()]
        self.assertCountEqual(told, refs)

    def test_an_interrupted_wait_takes_no_change_with_it(self):
        refs, chance, told = self.create(201), random.Random(1), []

        def listen():
            for change in watch:
                told.append(change.ref)

        with self.db.watch(refs) as watch:
            for ref in refs[:-1]:
                self.change([ref])
                interrupt(listen, chance.uniform(0.00001, 0.001))
            self.change(refs[-1:])
            while refs[-1] not in told:
                told += [change.ref for change in watch.changes()]
            self.assertEqual(told, refs)
            interrupt(watch.changes, 0.01)
            self.assertEqual(watch.changes(timeout=0), [])

    def test_a_followed_query_tells_in_commit_order(self):
        commits = [self.change([ref], -at) for at, ref in enumerate(self.create(5), 1)]
        with self.db.follow(self.table.range(BY_NUMBER)) as watch:
            self.assertEqual([change.commit for change in watch.changes()], commits)

    def test_a_large_batch_crosses_the_pipe_in_parts_and_is_told_whole(self):
        refs = self.create(7, bytes(1_000_000)) + self.create(7, bytes(1_000_000))
        with self.db.follow(self.table.all()) as watch:
            self.assertCountEqual([change.ref for change in watch.changes(timeout=0)], refs)
        with self.db.follow(self.table.all()) as watch:
            part = self.db._pipe.call("changes", watch=watch._id)
            self.assertEqual((len(part["changes"]), part.get("more")), (7, True))

    def test_a_connection_outlives_an_interruption_at_any_point(self):
        (ref,), chance = self.create(1), random.Random(1)

        def read():
            return self.db.read(lambda view: view.get(ref))

        for _ in range(3000):
            interrupt(read, chance.uniform(0.00001, 0.0005))
            self.assertEqual(read(), Cell(0))
