"""A member's key is the one that its class reads, also if `__post_init__` changes it."""

import tracemalloc
import unittest
from dataclasses import dataclass, field, make_dataclass
from decimal import Decimal
from itertools import starmap
from uuid import UUID, uuid4

from keelson import ConstraintError, Document, KeyIndex, Ref, Table, UnknownFields, WrongTypeError

from .cluster import connection


@dataclass(frozen=True)
class Drawing:
    number: str

    def __post_init__(self):
        object.__setattr__(self, "number", self.number.upper())


BY_NUMBER = KeyIndex({"number": str}, unique=True)
LOWER_CASE = Document("Drawing", {"number": "d-1"})


class TableKeysTest(unittest.TestCase):
    def setUp(self):
        self.db = connection("ada")

    def assert_is_found_by_its_number(self, table, ref):
        found = self.db.read(lambda view: table.find(view, BY_NUMBER, view.get(ref).number))
        self.assertEqual(found, ref)

    def test_an_object_joins_with_the_key_that_its_class_gives_it(self):
        table = self.db.update(lambda tx: tx.create_table(Drawing, BY_NUMBER))
        ref = Ref(Drawing, self.db.update(lambda tx: tx.create(LOWER_CASE)).id)
        self.db.write(lambda tx: table.add(tx, ref))
        self.assert_is_found_by_its_number(table, ref)

        with self.assertRaises(ConstraintError):
            self.db.write(lambda tx: table.create(tx, Drawing("D-1")))

    def test_neither_a_watch_nor_a_followed_query_shows_a_key_that_its_class_changes(self):
        table = self.db.update(lambda tx: tx.create_table(Drawing, BY_NUMBER))
        raw = self.db.update(lambda tx: Table(Document, table.id).create(tx, LOWER_CASE))
        with self.db.follow(table.all()) as followed:
            self.assertRaisesRegex(WrongTypeError, "modify", lambda: next(followed).value)
        with self.db.watch([Ref(Drawing, raw.id)]) as watch:
            self.db.write(lambda tx: tx.put(raw, LOWER_CASE.replace(number="d-2")))
            self.assertRaisesRegex(WrongTypeError, "modify", lambda: next(watch).value)
            self.db.drop_index(table, BY_NUMBER)
            self.db.write(lambda tx: tx.put(raw, LOWER_CASE.replace(number="d-3")))
            change = next(watch)
            self.assertEqual(self.db.read(lambda view: change.value), Drawing("D-3"))

    def test_a_change_is_judged_by_its_own_state_and_not_by_a_later_one(self):
        table = self.db.update(lambda tx: tx.create_table(Drawing, BY_NUMBER))
        raw = self.db.update(lambda tx: Table(Document, table.id).create(tx, LOWER_CASE))
        with self.db.watch([Ref(Drawing, raw.id)]) as watch:
            self.db.write(lambda tx: tx.put(raw, LOWER_CASE.replace(number="d-2")))
            change = next(watch)
        self.db.write(lambda tx: tx.delete(raw))
        self.assertRaisesRegex(WrongTypeError, "modify", lambda: change.value)

    def table_of(self, cls, *members):
        table = self.db.update(lambda tx: tx.create_table(cls))
        refs = self.db.update(
            lambda tx: tx.create_all(Document, members, Table(Document, table.id))
        )
        return table, Ref(cls, refs[-1].id)

    def test_an_index_is_built_over_keys_that_its_class_changes_only_once_they_are_stored(self):
        others = [Document("Drawing", {"number": f"E-{n}"}) for n in range(5000)]
        table, member = self.table_of(Drawing, *others, LOWER_CASE)
        with self.assertRaisesRegex(ValueError, f"{member.id} .*__post_init__"):
            self.db.add_index(table, BY_NUMBER)
        self.assertFalse(self.db.drop_index(table, BY_NUMBER))

        self.db.write(lambda tx: tx.put(member, tx.get(member), force=True))
        self.db.add_index(table, BY_NUMBER)
        self.assert_is_found_by_its_number(table, member)

    def test_nor_over_a_member_that_is_read_in_part(self):
        table, _ = self.table_of(Drawing, LOWER_CASE.replace(scale=50))
        self.assertRaises(ValueError, self.db.add_index, table, BY_NUMBER)

    def test_nor_over_a_key_that_its_class_supplies(self):
        @dataclass
        class Plate:
            grade: str | None = None

            def __post_init__(self):
                self.grade = self.grade or "A"

        table, _ = self.table_of(Plate, Document("Plate", {}))
        self.assertRaises(ValueError, self.db.add_index, table, KeyIndex({"grade": str}))

    def test_defaults_other_changes_and_unreadable_members_do_not_stop_an_index(self):
        @dataclass
        class Plate:
            tag: str
            deck: int = 3
            serial: UUID = field(default_factory=uuid4)

            def __post_init__(self):
                self.tag = self.tag.strip()

        table, _ = self.table_of(Plate, Document("Plate", {}), Document("Plate", {"tag": " p "}))
        self.db.add_index(table, KeyIndex({"deck": int}))
        self.db.add_index(table, KeyIndex({"serial": UUID}))

    def test_an_index_that_is_complete_is_not_checked_again(self):
        table = self.db.update(lambda tx: tx.create_table(Drawing, BY_NUMBER))
        self.db.write(lambda tx: Table(Document, table.id).create(tx, LOWER_CASE))
        self.db.add_index(table, BY_NUMBER)

    def test_a_member_whose_key_its_class_changes_is_refused_until_it_is_modified(self):
        table, member = self.table_of(Drawing, LOWER_CASE)
        self.assertEqual(self.db.read(lambda view: view.get(member)).number, "D-1")
        self.db.add_index(Table(Document, table.id), BY_NUMBER)
        for read in lambda view: view.get(member), lambda view: view.find(member):
            self.assertRaisesRegex(WrongTypeError, "number.*tx.modify", self.db.read, read)
        self.db.write(lambda tx: tx.modify(member, lambda same: same))
        self.assert_is_found_by_its_number(table, member)

    def test_in_the_past_it_is_given_and_that_index_is_then_refused(self):
        table, member = self.table_of(Drawing, LOWER_CASE)
        self.db.add_index(Table(Document, table.id), BY_NUMBER)

        def read(view):
            self.assertEqual(view.get(member).number, "D-1")
            self.assertRaisesRegex(WrongTypeError, "table.all", table.find, view, BY_NUMBER, "D-1")
            with self.assertRaisesRegex(WrongTypeError, "table.all"):
                list(view.query(table.where(BY_NUMBER, "D-1")))
            return list(view.query(table.all()))

        commit = self.db.write(lambda tx: tx.create(LOWER_CASE))
        self.assertEqual(self.db.read(read, at=commit), [member])

    def test_mending_a_key_changes_another_field_only_by_force(self):
        @dataclass
        class Plate:
            number: str
            note: str

            def __post_init__(self):
                self.number, self.note = self.number.upper(), self.note.strip()

        table, member = self.table_of(Plate, Document("Plate", {"number": "p", "note": " x "}))
        self.db.add_index(Table(Document, table.id), BY_NUMBER)
        with self.assertRaisesRegex(WrongTypeError, "note|number"):
            self.db.write(lambda tx: tx.modify(member, lambda same: same))
        self.db.write(lambda tx: tx.modify(member, lambda same: same, force=True))
        self.assert_is_found_by_its_number(table, member)

    def test_a_class_may_lack_an_indexed_field_and_change_others(self):
        table, member = self.table_of(Drawing, LOWER_CASE.replace(scale=50))
        self.db.add_index(Table(Document, table.id), KeyIndex({"scale": int}))
        self.assertEqual(self.db.read(lambda view: view.get(member)).number, "D-1")
        self.db.add_index(Table(Document, table.id), BY_NUMBER)
        self.assertRaises(WrongTypeError, self.db.read, lambda view: view.get(member))

    def test_an_object_that_is_read_in_part_joins_with_all_its_fields(self):
        table = self.db.update(lambda tx: tx.create_table(Drawing, BY_NUMBER))
        ref = self.db.update(lambda tx: tx.create(LOWER_CASE.replace(scale=50)))
        self.db.write(lambda tx: table.add(tx, Ref(Drawing, ref.id)))
        self.assertEqual(self.db.read(lambda view: view.get(ref)).fields["scale"], 50)

    def test_joining_changes_nothing_but_the_keys(self):
        @dataclass
        class Sheet:
            title: str
            rest: UnknownFields = field(default_factory=UnknownFields)

        @dataclass
        class Plan:
            sheets: list[Sheet]
            price: float
            note: str | None = None
            scale: int = 50

            def __post_init__(self):
                self.sheets = [Sheet(sheet.title.upper()) for sheet in self.sheets]
                self.price = float(self.price)

        table = self.db.update(lambda tx: tx.create_table(Plan, KeyIndex({"sheets.title": str})))

        def after_adding(**fields):
            ref = self.db.update(lambda tx: tx.create(Document("Plan", fields)))
            self.db.write(lambda tx: table.add(tx, Ref(Plan, ref.id)))
            return self.db.read(lambda view: view.get(ref)).fields

        stored = after_adding(sheets=[{"title": "a"}], price=1.5)
        self.assertEqual(stored, {"sheets": ({"title": "A"},), "price": 1.5})
        with self.assertRaisesRegex(WrongTypeError, "other stored fields"):
            after_adding(sheets=[{"title": "a", "approved": "ada"}], price=1.5)
        with self.assertRaisesRegex(WrongTypeError, "other stored fields"):
            after_adding(sheets=[{"title": "a"}], price=Decimal("1.2345678901234567890123"))

    def test_the_check_holds_few_members_at_a_time(self):
        @dataclass
        class Mesh:
            number: str
            points: bytes

        table = self.db.update(lambda tx: tx.create_table(Mesh))
        for n in range(100):
            self.db.write(lambda tx, n=n: table.create(tx, Mesh(str(n), bytes(1 << 20))))
        tracemalloc.start()
        self.addCleanup(tracemalloc.stop)
        self.db.add_index(table, BY_NUMBER)
        self.assertLess(tracemalloc.get_traced_memory()[1], 100 << 20)

    def test_a_table_takes_another_class_only_once_it_is_declared_for_that(self):
        tray = make_dataclass("Tray", [("width", int)])
        table = Table(tray, self.db.update(lambda tx: tx.create_table(Drawing)).id)
        joins = (
            lambda tx: table.create(tx, tray(1)),
            lambda tx: table.add(tx, tx.create(tray(1))),
            lambda tx: tx.create_all(tray, [tray(1)], table),
        )
        for join in joins:
            self.assertRaisesRegex(WrongTypeError, "Drawing.*Tray", self.db.write, join)
        self.db.add_member_types(table)
        for join in joins:
            self.db.write(join)
        self.assertEqual(self.db.read(lambda view: len(list(view.query(table.all())))), 3)

    def test_a_table_goes_by_the_type_of_the_member_whatever_the_handle_is_for(self):
        tray = make_dataclass("Tray", [("width", int)])
        table = self.db.update(lambda tx: tx.create_table(Drawing))
        untyped, stranger = Table(Document, table.id), Document("Tray", {"width": 1})
        for join in (
            lambda tx: tx.create_all(tray, [tray(1)], table),
            lambda tx: tx.create_all(Document, [stranger], table),
            lambda tx: untyped.create(tx, stranger),
            lambda tx: untyped.add(tx, tx.create(stranger)),
        ):
            self.assertRaisesRegex(WrongTypeError, "Drawing.*Tray", self.db.write, join)
        self.db.write(lambda tx: tx.create_all(tray, [tray(1)], Table(Drawing | tray, table.id)))
        self.assertEqual(self.db.read(lambda view: len(list(view.query(table.all())))), 1)

    def test_adding_a_member_again_changes_nothing(self):
        table = self.db.update(lambda tx: tx.create_table(Drawing, BY_NUMBER))
        ref = self.db.update(lambda tx: Table(Document, table.id).create(tx, LOWER_CASE))
        self.db.write(lambda tx: table.add(tx, Ref(Drawing, ref.id)))
        self.assertEqual(self.db.read(lambda view: view.get(ref)), LOWER_CASE)

    def test_joining_stores_a_key_that_is_in_a_set_of_records(self):
        @dataclass(frozen=True)
        class Tag:
            text: str
            size: float

            def __post_init__(self):
                object.__setattr__(self, "text", self.text.upper())
                object.__setattr__(self, "size", abs(self.size))

        @dataclass
        class Label:
            tags: frozenset[Tag]

        plain = make_dataclass("Tag", [("text", str), ("size", float)], frozen=True)
        stored = make_dataclass("Label", [("tags", frozenset[plain])])
        table = self.db.update(lambda tx: tx.create_table(Label, KeyIndex({"tags.text": str})))

        def after_adding(*tags):
            ref = self.db.update(lambda tx: tx.create(stored(frozenset(starmap(plain, tags)))))
            self.db.write(lambda tx: table.add(tx, Ref(Label, ref.id)))
            return {(tag.text, tag.size) for tag in self.db.read(lambda view: view.get(ref)).tags}

        tags = [(text, float(size)) for size, text in enumerate("aBcDeF")]
        self.assertEqual(after_adding(*tags), {(text.upper(), size) for text, size in tags})
        with self.assertRaisesRegex(WrongTypeError, "other stored fields"):
            after_adding(("a", -1.0))
        alike = {("a", 1.0), ("A", 1.0)}  # The class reads them in part, so they stay.
        self.assertEqual(after_adding(*alike), alike)
