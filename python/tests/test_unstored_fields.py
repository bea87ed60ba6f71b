"""What a read filled in stays unstored, and what the program set is stored."""

import copy
import itertools
import pickle
import unittest
import weakref
from dataclasses import dataclass, field, make_dataclass, replace
from datetime import UTC, date, datetime
from decimal import Decimal
from uuid import UUID, uuid4

from keelson import Document, Ref, StoredSet, UnknownFields, WrongTypeError
from keelson._identity import IdentityTable

from .cluster import connection

VARYING = (
    (UUID, uuid4),
    (datetime, lambda: datetime.now(UTC)),
    (int, itertools.count(1000).__next__),
)
REPEATING = (
    (str, lambda: "ann"),
    (date, lambda: date(2027, 1, 1)),
    (int, lambda: 2027),
    (float, lambda: 1.5),
    (bytes, lambda: b"ann"),
    (Decimal, lambda: Decimal("1.50")),
    (tuple[str, ...], lambda: ("ann",)),
    (list[str], lambda: ["ann"]),
)


@dataclass
class Flange:
    bolts: int
    grade: str = "A"


@dataclass(frozen=True, slots=True)
class SlottedFlange:
    bolts: int
    grade: str = "A"


@dataclass(frozen=True)
class FlangeWithRest:
    bolts: int
    grade: str = "A"
    rest: UnknownFields = field(default_factory=UnknownFields)


class UnstoredFieldsTest(unittest.TestCase):
    def setUp(self):
        self.db = connection("ann")

    def store(self, declared, **fields):
        id = self.db.update(lambda tx: tx.create(Document("Survey", fields))).id
        return Ref(make_dataclass("Survey", declared), id)

    def lacking(self, hint, factory):
        return self.store([("n", int), ("mark", hint, field(default_factory=factory))], n=1)

    def get(self, ref):
        return self.db.read(lambda view: view.get(ref))

    def stored_after(self, ref, change):
        self.db.write(lambda tx: tx.modify(ref, change))
        return self.get(Ref(Document, ref.id)).fields

    def test_a_value_that_its_factory_does_not_give_again_is_stored_as_it_was_seen(self):
        for hint, factory in VARYING:
            with self.subTest(hint):
                ref = self.lacking(hint, factory)
                new = replace(self.get(ref), n=2)
                self.stored_after(ref, lambda _, new=new: new)
                self.assertEqual(self.get(ref), new)

    def test_a_factorys_value_that_is_passed_on_is_not_stored(self):
        for hint, factory in REPEATING:
            with self.subTest(hint):
                ref = self.lacking(hint, factory)
                self.assertEqual(self.stored_after(ref, lambda old: replace(old, n=2)), {"n": 2})

    def test_nor_is_one_from_an_earlier_transaction(self):
        for hint, factory in REPEATING:
            with self.subTest(hint):
                ref = self.lacking(hint, factory)
                new = replace(self.get(ref), n=2)
                self.assertEqual(self.stored_after(ref, lambda _, new=new: new), {"n": 2})

    def assert_is_refused(self, ref, change):
        with self.assertRaisesRegex(WrongTypeError, "default_factory.*force=True"):
            self.stored_after(ref, change)

    def test_one_that_exists_only_once_may_be_the_programs_own_and_is_refused(self):
        self.assert_is_refused(self.lacking(bool, lambda: True), lambda old: replace(old, n=2))

    def test_so_is_a_copy(self):
        self.assert_is_refused(self.lacking(list[str], lambda: ["ann"]), copy.deepcopy)

    def test_also_in_a_nested_record(self):
        flag, rest = field(default_factory=lambda: True), field(default_factory=UnknownFields)
        declared = [("n", int), ("ok", bool, flag), ("rest", UnknownFields, rest)]
        ref = self.store([("part", make_dataclass("Part", declared, frozen=True))], part={"n": 1})
        self.assertEqual(self.stored_after(ref, replace), {"part": {"n": 1}})
        self.assert_is_refused(ref, lambda old: replace(old, part=replace(old.part, n=2)))

    def test_a_transaction_reads_back_the_values_that_it_left_unstored(self):
        serials = [(name, UUID, field(default_factory=uuid4)) for name in ("serial", "batch")]
        part = make_dataclass("Part", [("n", int), *serials], frozen=True)
        parts = [{"n": n} for n in range(8)]

        def turned(entries):
            return dict(list(entries.items())[:0:-1])

        for hint, stored, change in (
            (list[part], parts, lambda old: old[:0:-1]),
            (list[part], parts, lambda old: [replace(old[0], n=9), *old[1:]]),
            (set[part], StoredSet(parts), lambda old: set(list(old)[1:])),
            (dict[str, part], {str(n): {"n": 0} for n in range(8)}, turned),
            (dict[part, part], StoredSet(list(zip(parts, parts, strict=True))), turned),
        ):
            own = [(name, UUID, field(default_factory=uuid4)) for name in ("a", "b")]
            ref = self.store([("parts", hint), *own], parts=stored)

            def thrice(tx, ref=ref, change=change):
                for _ in range(3):
                    old = tx.get(ref)
                    tx.put(ref, new := replace(old, parts=change(old.parts), a=uuid4()))
                    self.assertEqual(tx.get(ref), new)

            with self.subTest(hint):
                self.db.write(thrice)

    def test_the_programs_own_value_is_stored_if_the_factory_gives_another(self):
        for hint, factory in VARYING:
            with self.subTest(hint):
                ref = self.lacking(hint, factory)
                stored = self.stored_after(ref, lambda old, make=factory: replace(old, mark=make()))
                self.assertIn("mark", stored)

    def test_and_refused_if_it_gives_the_same(self):
        for hint, factory in (*REPEATING, (int, lambda: 7), (str, "a".upper), (bytes, b"a".upper)):
            with self.subTest(hint):
                ref = self.lacking(hint, factory)
                self.assert_is_refused(ref, lambda old, make=factory: replace(old, mark=make()))

    def test_a_factorys_value_is_stored_once_it_is_changed_in_place(self):
        ref = self.lacking(list[str], lambda: ["ann"])
        stored = self.stored_after(ref, lambda old: old.mark.append("bob") or old)
        self.assertEqual(stored["mark"], ("ann", "bob"))

    def test_a_factorys_value_for_another_object_is_stored(self):
        ref = self.lacking(UUID, uuid4)
        mark = self.get(Ref(ref.target, self.lacking(UUID, uuid4).id)).mark
        self.stored_after(ref, lambda old: replace(old, mark=mark))
        self.assertEqual(self.get(ref).mark, mark)

    def mixed(self, cls):
        parts = [{"bolts": 4, "grade": "A"}, {"bolts": 4}, {"bolts": 6}]
        return self.store([("parts", list[cls]), ("named", dict[str, cls])], parts=parts, named={})

    def test_a_record_that_is_passed_on_keeps_its_own_fields_wherever_it_moves(self):
        def moved(old):
            return replace(old, parts=old.parts[1::-1], named={"a": old.parts[2]})

        for cls in Flange, SlottedFlange:
            with self.subTest(cls):
                stored = self.stored_after(self.mixed(cls), moved)
                self.assertEqual(stored["parts"], ({"bolts": 4}, {"bolts": 4, "grade": "A"}))
                self.assertEqual(stored["named"], {"a": {"bolts": 6}})

    def test_so_does_one_that_is_changed_in_place(self):
        def doubled(old):
            for part in old.parts:
                part.bolts *= 2
            return old

        self.assert_doubles_the_bolts(doubled)

    def test_so_does_one_that_goes_into_a_new_object(self):
        read = self.get(self.mixed(Flange))
        for create in lambda tx: tx.create(read), lambda tx: tx.create_all(type(read), [read])[0]:
            parts = self.get(Ref(Document, self.db.update(create).id)).fields["parts"]
            self.assertEqual(parts, ({"bolts": 4, "grade": "A"}, {"bolts": 4}, {"bolts": 6}))

    def test_so_does_a_copy_of_one_with_unknown_fields(self):
        for copied in copy.deepcopy, lambda parts: pickle.loads(pickle.dumps(parts)):
            stored = self.stored_after(
                self.mixed(FlangeWithRest), lambda old, f=copied: replace(old, parts=f(old.parts))
            )
            self.assertEqual(stored["parts"][:2], ({"bolts": 4, "grade": "A"}, {"bolts": 4}))

    def test_so_does_a_rebuilt_one_that_passes_on_its_unknown_fields(self):
        def rebuilt(old):
            parts = [replace(part, bolts=part.bolts + 5) for part in old.parts]
            return replace(old, parts=parts[1::-1], named={"a": parts[2]})

        stored = self.stored_after(self.mixed(FlangeWithRest), rebuilt)
        self.assertEqual(stored["parts"], ({"bolts": 9}, {"bolts": 9, "grade": "A"}))
        self.assertEqual(stored["named"], {"a": {"bolts": 11}})

    def test_also_in_a_set(self):
        ref = self.store([("parts", set[FlangeWithRest])], parts=StoredSet([{"bolts": 4}]))
        stored = self.stored_after(
            ref, lambda old: replace(old, parts={replace(p, bolts=8) for p in old.parts})
        )
        self.assertEqual(stored["parts"], ({"bolts": 8},))

    def test_so_does_each_changed_copy(self):
        def copied(old):
            _, kept, split = old.parts
            copies = [replace(kept, bolts=7), replace(split, bolts=8), replace(split, bolts=9)]
            return replace(old, parts=[kept, *copies])

        parts = self.stored_after(self.mixed(FlangeWithRest), copied)["parts"]
        self.assertEqual(parts, ({"bolts": 4}, *({"bolts": n} for n in (7, 8, 9))))

    def test_whatever_it_replaces(self):
        declared = [("inlet", FlangeWithRest), ("parts", list[FlangeWithRest])]
        ref = self.store(declared, inlet={"bolts": 4, "grade": "B"}, parts=[{"bolts": 6}])
        stored = self.stored_after(
            ref, lambda old: replace(old, inlet=replace(old.parts[0], bolts=7), parts=[])
        )
        self.assertEqual(stored["inlet"], {"bolts": 7})

    def test_a_stored_default_stays_when_rebuilt_records_change_places(self):
        declared = [("inlet", FlangeWithRest), ("outlet", FlangeWithRest)]
        ref = self.store(declared, inlet={"bolts": 4}, outlet={"bolts": 6, "grade": "A"})

        def swapped(old):
            return type(old)(replace(old.outlet, bolts=7), replace(old.inlet, bolts=5))

        self.assertEqual(self.stored_after(ref, swapped)["inlet"], {"bolts": 7, "grade": "A"})

    def test_a_stored_default_stays_when_its_rebuilt_record_replaces_one_without(self):
        for flange in (Flange, FlangeWithRest):
            for bolts in (4, 7):
                declared = [("fitted", flange), ("spare", flange | None)]
                ref = self.store(declared, fitted={"bolts": 4}, spare={"bolts": 6, "grade": "A"})
                stored = self.stored_after(
                    ref, lambda old, bolts=bolts: type(old)(replace(old.spare, bolts=bolts), None)
                )
                self.assertEqual(stored["fitted"], {"bolts": bolts, "grade": "A"})

    def assert_doubles_the_bolts(self, change):
        parts = self.stored_after(self.mixed(Flange), change)["parts"]
        self.assertEqual(parts, ({"bolts": 8, "grade": "A"}, {"bolts": 8}, {"bolts": 12}))

    def test_a_value_is_remembered_only_while_the_program_holds_it(self):
        for make in uuid4, datetime.now:
            table, held, notes = IdentityTable(), make(), weakref.WeakSet()
            table.add(held, "held")
            for _ in range(10_000):
                notes.add(note := uuid4())
                table.add(make(), note)
            self.assertEqual(table.find(held), "held")
            self.assertLess(len(notes), 1000)
