"""Java stores times to the nanosecond. Python finds them by the microseconds that it shows."""

import random
import unittest
from dataclasses import make_dataclass
from datetime import UTC, datetime, time, timedelta

from keelson import ConstraintError, Document, KeyIndex, Ref, Table

from .cluster import connection

START = datetime(2027, 1, 10, 10, tzinfo=UTC)

KINDS = (
    (datetime, "2027-01-10T10:00:00.{:09}Z".format, lambda us: START.replace(microsecond=us)),
    (time, "10:00:00.{:09}".format, lambda us: time(10, microsecond=us)),
    (
        timedelta,
        lambda nanos: f"PT-{(2 * 10**9 - nanos) / 10**9:.9f}S",
        lambda us: timedelta(seconds=-2, microseconds=us),
    ),
)
"""Each type, with the stored text for so many nanoseconds and the value for microseconds."""


class TimeKeysTest(unittest.TestCase):
    def setUp(self):
        self.db = connection("ada")

    def table_of(self, weld, indexes, members):
        def create(tx):
            table = tx.create_table(weld, *indexes)
            documents = [Document("Weld", fields) for fields in members]
            refs = tx.create_all(Document, documents, Table(Document, table.id))
            return table, [Ref(weld, ref.id) for ref in refs]

        return self.db.update(create)

    def test_queries_give_what_a_search_of_all_members_does(self):
        for kind, stored, shown in KINDS:
            for names in (("at", "seam"), ("seam", "at")):
                with self.subTest(kind=kind, names=names):
                    self.compare_with_a_search(kind, stored, shown, names)

    def compare_with_a_search(self, kind, stored, shown, names):
        draw, types = random.Random(1), {"at": kind, "seam": int}
        weld = make_dataclass("Weld", types.items(), frozen=True)
        index = KeyIndex({name: types[name] for name in names})
        members = [
            {"at": stored(250 * draw.randrange(16)), "seam": draw.randrange(3)} for _ in range(40)
        ]
        table, _ = self.table_of(weld, [index], members)

        def any_key():
            values = {"at": shown(draw.randrange(5)), "seam": draw.randrange(3)}
            return tuple(values[name] for name in names)[: draw.randint(1, 2)]

        def compare(view):
            def keys(query):
                welds = view.get_all(view.query(query))
                return [tuple(getattr(each, name) for name in names) for each in welds]

            every = sorted(keys(table.all()))
            for _ in range(10):
                key, (start, end) = any_key(), sorted([any_key(), any_key()])
                equal = [each for each in every if each[: len(key)] == key]
                self.assertEqual(keys(table.where(index, key)), equal)
                within = [each for each in every if start <= each < end]
                self.assertEqual(keys(table.range(index, start, end)), within)
                self.assertEqual(
                    keys(table.range(index, start, end, descending=True)), within[::-1]
                )

        self.db.read(compare)

    def test_find_gives_the_one_member_that_shows_the_time(self):
        (_, stored, shown), by_time = KINDS[0], KeyIndex({"at": datetime}, unique=True)
        weld = make_dataclass("Weld", [("at", datetime)], frozen=True)
        members = [{"at": stored(nanos)} for nanos in (1999, 3001, 3002)]
        table, refs = self.table_of(weld, [by_time], members)

        def check(view):
            self.assertEqual(table.find_all(view, by_time, map(shown, (1, 2))), [refs[0], None])
            self.assertEqual(table.find(view, by_time, view.get(refs[2]).at), refs[2])

        self.db.read(check)
        with self.assertRaises(ConstraintError):
            self.db.read(lambda view: table.find(view, by_time, shown(3)))

    def test_a_unique_index_refuses_a_time_that_shows_as_equal(self):
        for kind, stored, shown in KINDS:
            for names in (("at",), ("at", "seam"), ("seam", "at")):
                with self.subTest(kind=kind, names=names):
                    self.try_equal_times(kind, stored, shown, names)

    def try_equal_times(self, kind, stored, shown, names):
        types = {"at": kind, "seam": int}
        weld = make_dataclass("Weld", types.items(), frozen=True)
        index = KeyIndex({name: types[name] for name in names}, unique=True)
        table, (first,) = self.table_of(weld, [index], [{"at": stored(1999), "seam": 1}])
        equal, next_one = weld(shown(1), 1), weld(shown(2), 1)
        other = self.db.update(lambda tx: table.create(tx, next_one))

        for write in (
            lambda tx: table.create(tx, equal),
            lambda tx: tx.create_all(weld, [equal], table),
            lambda tx: table.add(tx, tx.create(equal)),
            lambda tx: tx.put(other, equal),
            lambda tx: tx.put(other, next_one, equal),
        ):
            self.assertRaises(ConstraintError, self.db.write, write)
        if "seam" in names:
            self.db.write(lambda tx: table.create(tx, weld(shown(1), 2)))
        self.db.write(lambda tx: (tx.delete(first), table.create(tx, equal)))

    def test_members_that_only_java_tells_apart_can_still_be_changed(self):
        (_, stored, _), by_time = KINDS[0], KeyIndex({"at": datetime}, unique=True)
        weld = make_dataclass("Weld", [("at", datetime), ("seam", int)], frozen=True)
        members = [{"at": stored(nanos), "seam": 1} for nanos in (3001, 3002)]
        _, (first, _) = self.table_of(weld, [by_time], members)

        self.db.write(lambda tx: tx.modify(first, lambda old: weld(old.at, 2)))

        self.assertEqual(self.db.read(lambda view: view.get(first)).seam, 2)

    def test_an_index_takes_a_time_that_java_stored_for_an_equal_key(self):
        for kind, stored, shown in KINDS:
            with self.subTest(kind=kind):
                self.use_a_stored_time_as_a_key(kind, stored, shown)

    def use_a_stored_time_as_a_key(self, kind, stored, shown):
        weld = make_dataclass("Weld", [("at", kind)], frozen=True)
        _, (ref,) = self.table_of(weld, [], [{"at": stored(1789)}])

        def check(tx):
            index, read = tx.create_index(kind, weld), tx.get(ref).at
            index.put(tx, shown(1), ref)
            self.assertEqual(index.get(tx, read), ref)
            self.assertEqual(list(index.range(tx, read)), [(shown(1), ref)])
            self.assertEqual(list(index.range(tx, shown(0), read)), [])
            index.remove(tx, read)
            self.assertEqual(list(index.range(tx)), [])
            index.put(tx, shown(1), ref)
            index.put(tx, read, ref)
            self.assertEqual(len(list(index.range(tx))), 1)

        self.db.write(check)

    def test_an_index_takes_an_equal_time_for_its_key(self):
        _, stored, shown = KINDS[0]

        index = self.db.update(lambda tx: tx.create_index(datetime, Document))
        first, second = self.db.update(lambda tx: tx.create_all(Document, [Document("W", {})] * 2))
        entries = [(stored(nanos), first.id) for nanos in (1999, 3001, 3002)]
        self.db.write(lambda tx: tx._call("indexPut", index=index.id, entries=entries))
        with self.assertRaises(ConstraintError):
            self.db.read(lambda view: index.get(view, shown(3)))

        def check(tx):
            self.assertEqual(index.get_all(tx, [shown(0), shown(1), shown(2)]), [None, first, None])
            for key, _ in list(index.range(tx, shown(3))):
                index.remove(tx, key)
            index.put(tx, shown(1), second)
            self.assertEqual(list(index.range(tx)), [(shown(1), second)])
            index.remove(tx, shown(1))
            self.assertEqual(list(index.range(tx)), [])

        self.db.write(check)
