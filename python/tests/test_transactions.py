import itertools
import re
import subprocess
import sys
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, make_dataclass
from pathlib import Path
from queue import SimpleQueue
from unittest import mock

import keelson
from keelson import Ref, Root
from keelson._launch import start_bridge

from .cluster import ADDRESSES, connection, java


@dataclass(frozen=True)
class Count:
    value: int


@dataclass(frozen=True)
class Mesh:
    data: bytes


@dataclass(frozen=True)
class Link:
    to: Ref[Count]


def add(tx, ref, amount):
    return tx.modify(ref, lambda old: Count(old.value + amount)).value


class TransactionTest(unittest.TestCase):
    def setUp(self):
        self.db, self.other = connection("ada"), connection("ben")
        self.ref = self.db.update(lambda tx: tx.create(Count(0)))

    def value(self):
        return self.other.read(lambda view: view.get(self.ref).value)

    def test_a_modify_does_not_replace_what_its_transaction_wrote_meanwhile(self):
        ref = self.db.update(lambda tx: tx.create(Count(0)))

        def body(tx):
            with ThreadPoolExecutor(1) as pool:
                for meanwhile in (
                    lambda: pool.submit(add, tx, ref, 1).result(),
                    lambda: pool.submit(tx.put, ref, Count(10)).result(),
                    lambda: add(tx, ref, 100),
                ):
                    with self.assertRaisesRegex(RuntimeError, "while a modify"):
                        tx.modify(ref, lambda old, write=meanwhile: (write(), old)[1])

        self.db.write(body)
        self.assertEqual(self.db.read(lambda view: view.get(ref)), Count(110))

    def test_a_recent_view_has_own_commits_and_others_once_they_are_as_old_as_its_age(self):
        count = self.db.update(lambda tx: tx.create(Count(0)))

        def recent(max_age):
            return self.db.read_recent(lambda view: view.get(count).value, max_age=max_age)

        self.assertEqual(recent(3600), 0)
        self.db.write(lambda tx: add(tx, count, 1))
        self.assertEqual(recent(float("inf")), 1)
        self.other.write(lambda tx: add(tx, count, 1))
        self.assertEqual(recent(0), 2)
        self.assertRaises(ValueError, recent, -0.0001)
        self.assertRaises(RuntimeError, self.db.write, lambda tx: recent(1))

    def test_a_reference_to_an_object_that_never_existed_is_refused(self):
        made = []

        def abort(tx):
            made.append(tx.create(Count(1)))
            raise InterruptedError

        with self.assertRaises(InterruptedError):
            self.db.update(abort)
        for write in (
            lambda tx: tx.create(Link(made[0])),
            lambda tx: tx.set_root(Root("never", Ref[Count]), made[0]),
        ):
            with self.assertRaisesRegex(keelson.NoSuchObjectError, "has never existed"):
                self.db.update(write)
        self.db.update(lambda tx: tx.delete(self.ref))
        self.db.update(lambda tx: tx.create(Link(self.ref)))

    def test_an_id_or_a_name_in_place_of_its_handle_is_refused(self):
        id = self.ref.id
        for wanted, call in (
            ("Ref", lambda tx: tx.get(id)),
            ("Ref", lambda tx: tx.find_all([self.ref, id])),
            ("Ref", lambda tx: tx.put(id, Count(1), force=True)),
            ("Ref", lambda tx: tx.delete(id, force=True)),
            ("Ref", lambda tx: tx.create_set(Count).add(tx, id)),
            ("Ref", lambda tx: tx.create_table(Count).add(tx, id)),
            ("Ref", lambda tx: tx.create_index(str, Count).put(tx, "key", id)),
            ("Handle", lambda tx: tx.create(Count(1), near=id)),
            ("Table", lambda tx: tx.create_all(Count, [Count(1)], table=id)),
            ("Query", lambda tx: tx.query(tx.create_table(Count))),
            ("Root", lambda tx: tx.root("ship")),
            ("Root", lambda tx: tx.set_root("ship", self.ref)),
        ):
            with self.assertRaisesRegex(TypeError, f"Expected a {wanted}, such as .*, but got the"):
                self.db.write(call)
        with self.assertRaisesRegex(TypeError, f"but got the int {id}"):
            self.db.watch([id])
        self.assertEqual(self.value(), 0)

    def test_an_update_that_read_stale_data_runs_again(self):
        seen = []

        def body(tx):
            seen.append(add(tx, self.ref, 1))
            if len(seen) == 1:
                self.other.write(lambda tx: add(tx, self.ref, 10))
            return seen[-1]

        self.assertEqual(self.db.update(body), 11)
        self.assertEqual((seen[0], self.value()), (1, 11))

    def test_what_is_left_of_an_earlier_run_starts_no_other(self):
        total = self.db.update(lambda tx: tx.create_sum())
        runs = []

        def body(tx):
            runs.append(tx)
            total.add(tx, 1)
            if tx.get(self.ref).value == 0:
                self.other.write(lambda tx: add(tx, self.ref, 10))
            if len(runs) == 2:
                runs[0].get(self.ref)  # As an iterator that was kept would.

        try:
            self.db.update(body)
            wanted = 1
        except RuntimeError:
            wanted = 0
        self.assertEqual(self.db.read(total.get), wanted)

    def test_a_rerun_passes_through_another_connections_body(self):
        total = self.db.update(lambda tx: tx.create_sum())
        runs = []

        def inner(tx, outer):
            self.assertLess(len(runs), 100)
            runs.append(outer)
            total.add(tx, 1)
            if outer is runs[0]:
                outer._call("commit")  # Any call may be told to run again. This one is sure to be.

        def body(outer):
            add(outer, self.ref, 1)
            if not runs:
                self.other.write(lambda tx: add(tx, self.ref, 10))
            self.other.write(lambda tx: inner(tx, outer))

        self.db.update(body)
        self.assertEqual((self.value(), self.db.read(total.get)), (11, 1))

    def test_neither_a_result_nor_an_error_comes_of_stale_data(self):
        for wanted in range(1, 20, 2):
            self.other.write(lambda tx: add(tx, self.ref, 1))
            self.assertEqual(self.db.read(lambda view: view.get(self.ref)), Count(wanted))
            self.other.write(lambda tx: add(tx, self.ref, 1))
            self.db.update(lambda tx, n=wanted + 1: self.assertEqual(tx.get(self.ref), Count(n)))

    def test_a_body_that_raises_writes_nothing(self):
        for error in (LookupError, KeyboardInterrupt):

            def body(tx, error=error):
                self.assertEqual(add(tx, self.ref, 1), tx.get(self.ref).value)
                raise error

            with self.assertRaises(error):
                self.db.update(body)
        self.assertEqual(self.db.update(lambda tx: add(tx, self.ref, 5)), 5)

    def test_threads_of_two_workstations_lose_no_update(self):
        total = self.db.update(lambda tx: tx.create_sum())

        def count(db):
            return db.update(lambda tx: total.add(tx, 2) or add(tx, self.ref, 1))

        with ThreadPoolExecutor(6) as threads:
            self.assertCountEqual(threads.map(count, [self.db, self.other] * 30), range(1, 61))
        self.assertEqual(self.db.read(total.get), 120)

    def test_a_transaction_is_of_no_use_outside_its_body(self):
        tx = self.db.update(lambda tx: tx)
        with self.assertRaisesRegex(RuntimeError, "has ended"):
            tx.get(self.ref)
        with self.assertRaisesRegex(RuntimeError, "cannot start a transaction"):
            self.db.update(lambda tx: self.db.read(lambda view: None))

    def test_a_value_that_can_be_changed_is_not_shared(self):
        changeable = Ref(make_dataclass("Count", [("value", int)]), self.ref.id)
        for _ in range(5):
            self.assertEqual(vars(self.db.read(lambda view: view.get(changeable))).pop("value"), 0)

    def test_roots_and_deletion(self):
        root = Root("count", Ref[Count])
        self.db.write(lambda tx: (tx.set_root(root, self.ref), tx.delete(self.ref)))
        self.assertEqual(self.db.read(lambda view: view.roots())["count"], self.ref)
        self.assertIsNone(self.db.read(lambda view: view.find(view.root(root))))
        self.db.write(lambda tx: tx.remove_root(root))
        for body in (lambda view: view.get(self.ref), lambda view: view.root(root)):
            with self.assertRaises(keelson.NoSuchObjectError):
                self.db.read(body)

    def test_a_batch_may_take_several_answers(self):
        mesh = Mesh(bytes(range(256)) * 4000)
        ref = self.db.update(lambda tx: tx.create(mesh))
        self.assertTrue(self.db.read(lambda view: view.get_all([ref] * 8)) == [mesh] * 8)
        with self.assertRaises(keelson.LimitExceededError):
            self.db.write(lambda tx: tx.create(Mesh(bytes(17 << 20))))

    def test_an_index_is_read_in_batches_in_both_directions(self):
        index = self.db.update(lambda tx: tx.create_index(int, Count))
        self.db.write(lambda tx: index.put_all(tx, dict.fromkeys(range(500), self.ref)))

        def keys(*bounds, **order):
            return self.db.read(lambda view: [k for k, _ in index.range(view, *bounds, **order)])

        self.assertEqual(keys(), list(range(500)))
        self.assertEqual(keys(0, 16), list(range(16)))
        self.assertEqual(keys(7, 300, descending=True), list(range(299, 6, -1)))
        self.assertEqual(self.db.read(lambda view: index.get_all(view, [3, 500])), [self.ref, None])

        def thin_out(tx):
            return [index.remove(tx, key + 1) or key for key, _ in index.range(tx, end=40)]

        self.assertEqual(self.db.update(thin_out), list(range(0, 40, 2)))

    def test_a_set(self):
        members = self.db.update(lambda tx: tx.create_set(Count))
        self.db.write(lambda tx: members.add(tx, self.ref))
        self.assertEqual(self.other.read(members.members), [self.ref])
        self.db.write(lambda tx: members.remove(tx, self.ref))
        self.assertFalse(self.other.read(lambda view: members.contains(view, self.ref)))

    def test_a_watch_tells_of_changes_until_it_is_closed(self):
        with self.db.watch([self.ref]) as watch, ThreadPoolExecutor(1) as thread:
            self.assertEqual(watch.changes(timeout=0), [])
            commit = self.other.write(lambda tx: add(tx, self.ref, 1))
            (change,) = watch.changes()
            self.assertEqual(
                (change.ref, change.commit, change.value), (self.ref, commit, Count(1))
            )
            self.other.write(lambda tx: tx.delete(self.ref))
            self.assertIsNone(next(iter(watch)).value)
            rest = thread.submit(list, watch)
            watch.close()
            self.assertEqual(rest.result(), [])

    def test_a_bridge_that_dies_commits_nothing(self):
        def body(tx):
            add(tx, self.ref, 1)
            db._pipe._process.kill()
            db._pipe._reader.join()

        with keelson.connect(*ADDRESSES) as db, self.assertRaises(keelson.BridgeError):
            db.update(body)
        self.assertEqual(self.value(), 0)

    def test_a_thousand_transactions_can_be_open_at_once(self):
        all_open = threading.Barrier(1000)

        def read_twice():
            try:
                for _ in range(2):
                    db.read(lambda view: all_open.wait())
            except keelson.KeelsonError:
                all_open.abort()
                raise

        with keelson.connect(*ADDRESSES, timeout=14) as db, ThreadPoolExecutor(1000) as threads:
            for done in [threads.submit(read_twice) for _ in range(1000)]:
                done.result()

    def test_the_manuals_program_runs(self):
        self.run_page("../docs/develop/languages.md")

    def test_the_readmes_program_runs(self):
        self.run_page("README.md")

    def run_page(self, path):
        page = Path(path).read_text("utf-8")
        program = "\n".join(re.findall(r"```python\n(.*?)```", page, re.DOTALL))
        program, count = re.subn(r"keelson.connect\(.*\)", "connection('ada')", program)
        self.assertEqual(count, 1)
        exec(program, {"connection": connection, "__name__": __name__})


class SecondSiteTest(unittest.TestCase):
    def test_a_wait_for_a_second_site_that_does_not_exist_fails(self):
        db = connection("ada")
        commit = db.write(lambda tx: tx.create(Count(0)))
        with self.assertRaisesRegex(keelson.KeelsonError, "has no second site"):
            db.await_second_site(commit)

    def test_a_listener_hears_each_loss_and_does_not_keep_the_connection_open(self):
        told = SimpleQueue()
        db = keelson.connect(ADDRESSES[0])
        losses = [{"lastKept": 5, "lastLost": 7}, {"lastKept": 20, "lastLost": 21}]
        call = db._pipe.call
        db._pipe.call = lambda op, known: losses[known] if known < 2 else call(op, known=known)
        db.on_lost_commits(told.put)
        self.assertEqual(
            {told.get(), told.get()}, {keelson.LostCommits(5, 7), keelson.LostCommits(20, 21)}
        )
        db.close()


class DyingBridgeTest(unittest.TestCase):
    def test_a_commit_whose_answer_dies_with_the_bridge_can_be_resolved(self):
        other = connection("ben")
        ref = other.update(lambda tx: tx.create(Count(0)))
        bridge = start_bridge()

        def until_the_commits_answer(answers):
            with answers:
                yield from itertools.takewhile(lambda line: b'"commit":' not in line, answers)
                bridge.kill()

        bridge.stdout = until_the_commits_answer(bridge.stdout)
        with (
            mock.patch("keelson._database.start_bridge", return_value=bridge),
            keelson.connect(*ADDRESSES) as db,
            self.assertRaises(keelson.InDoubtError) as doubt,
        ):
            db.write(lambda tx: add(tx, ref, 1))
        self.assertIsInstance(other.resolve(doubt.exception.transaction), keelson.Committed)

    def test_a_bridge_ends_with_its_program_though_a_forked_process_lives_on(self):
        program = f"""if True:
            import os, keelson
            keelson.connect(*{ADDRESSES})
            if os.fork() == 0:
                os.close(2)
                os.read(0, 1)
            os._exit(0)
        """
        pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE}
        with (
            subprocess.Popen([sys.executable, "-B", "-c", program], **pipes) as process,
            ThreadPoolExecutor(1) as thread,
            process.stdin,
        ):
            self.assertEqual(process.wait(), 0)
            thread.submit(process.stderr.read).result(60)  # Only the bridge still holds it open.


class WithoutQuorumTest(unittest.TestCase):
    def test_the_error_and_its_resolution_say_what_became_of_a_commit(self):
        other = connection("ben")
        ref = other.update(lambda tx: tx.create(Count(0)))
        stops = []

        def body(tx):
            add(tx, ref, 1)
            if not stops:
                stops.append(java("lose quorum"))

        failure = None
        while not stops:  # On a busy machine, so short a timeout may pass before the body runs.
            try:
                with keelson.connect(ADDRESSES[0], timeout=2) as db:
                    db.update(body)
            except (keelson.InDoubtError, keelson.UnavailableError) as error:
                failure = error
        java("regain quorum")

        self.assertIsNotNone(failure)
        in_doubt = isinstance(failure, keelson.InDoubtError)
        outcome = other.resolve(failure.transaction) if in_doubt else keelson.Aborted()
        value = other.read(lambda view: view.get(ref).value)
        self.assertIsInstance(outcome, keelson.Committed if value else keelson.Aborted)
