"""Every declared field is stored and read back, or the class is refused."""

import copy
import decimal
import enum
import unittest
from dataclasses import InitVar, dataclass, field, make_dataclass, replace
from datetime import datetime, timedelta, timezone
from functools import cached_property
from typing import Any
from uuid import UUID, uuid4

from keelson import Document, OffsetDateTime, Ref, StoredSet, UnknownFields, WrongTypeError

from .cluster import connection


class Positive:
    def __set_name__(self, owner, name):
        self._name = "_" + name

    def __get__(self, instance, owner):
        return getattr(instance, self._name, 100)

    def __set__(self, instance, value):
        setattr(instance, self._name, abs(value))


@dataclass(frozen=True, slots=True)
class Flange:
    bolts: int
    grade: str = "A"


@dataclass(frozen=True)
class Gasket:
    bore: int
    grade: str = "A"


class ClassTest(unittest.TestCase):
    def setUp(self):
        self.db = connection("ada")

    def store(self, cls, **fields):
        return Ref(cls, self.db.update(lambda tx: tx.create(Document(cls.__name__, fields))).id)

    def get(self, ref):
        return self.db.read(lambda view: view.get(ref))

    def modify(self, ref, **changes):
        self.db.write(lambda tx: tx.modify(ref, lambda old: replace(old, **changes)))
        return self.get(Ref(Document, ref.id)).fields

    def test_a_field_with_a_descriptor_reads_as_stored_every_time(self):
        @dataclass
        class Pipe:
            name: str
            bore: int = Positive()

        ref = self.store(Pipe, name="main", bore=150)
        self.assertEqual([self.get(ref).bore for _ in range(3)], [150] * 3)
        self.assertEqual(self.modify(ref, name="riser"), {"name": "riser", "bore": 150})

    def test_a_field_outside_the_constructor_is_refused_unless_marked(self):
        def tank(**options):
            notes = field(default_factory=list, **options)
            return make_dataclass("Tank", [("name", str), ("notes", list[str], notes)])

        for cls in tank(init=False), tank(metadata={"stored": False}):
            with self.assertRaisesRegex(TypeError, "Tank.notes"):
                self.get(self.store(cls, name="aft", notes=["leaks"]))
            with self.assertRaisesRegex(TypeError, "Tank.notes"):
                self.db.write(lambda tx, cls=cls: tx.create(cls("aft")))
        ref = self.store(tank(init=False, metadata={"stored": False}), name="aft")
        self.assertEqual(self.modify(ref, name="fore"), {"name": "fore"})

    def test_a_value_that_would_not_read_back_is_refused(self):
        @dataclass
        class Converting:
            bore: int

            def __post_init__(self):
                self.bore *= 25

        @dataclass
        class Demanding:
            unit: InitVar[str]

        for value in Converting(6), Demanding("inch"):
            with self.subTest(type(value)), self.assertRaisesRegex(TypeError, "not read back"):
                self.db.write(lambda tx, value=value: tx.create(value))

    def test_a_value_that_was_read_before_a_field_was_stored_can_be_put_back(self):
        cls = make_dataclass("Valve", [("gasket", Gasket), ("deck", int, 0)], frozen=True)
        ref = self.store(cls, gasket={"bore": 4})
        earlier = self.get(ref)
        self.modify(ref, deck=3, gasket=Gasket(4, "B"))
        self.db.write(lambda tx: tx.put(ref, earlier))
        self.assertEqual(self.modify(ref), {"gasket": {"bore": 4}, "deck": 0})

    def test_a_nested_default_stays_absent_in_every_container_unless_its_record_is_rebuilt(self):
        four = {"bolts": 4}
        for hint, stored, rebuilt in (
            (Flange | None, four, Flange(4)),
            (Flange | Gasket, {"@type": "Flange"} | four, Flange(4)),
            (list[list[Flange]], [[four]], [[Flange(4)]]),
            (set[Flange], StoredSet([four]), {Flange(4)}),
            (dict[str, Flange], {"$a": four}, {"$a": Flange(4)}),
            (dict[int, Flange], StoredSet([[1, four]]), {1: Flange(4)}),
            (dict[Flange, int], StoredSet([[four, 1]]), {Flange(4): 2}),
        ):
            with self.subTest(hint):
                ref = self.store(make_dataclass("Valve", [("part", hint)]), part=stored)
                self.assertNotIn("grade", repr(self.modify(ref)))
                self.assertIn("'grade': 'A'", repr(self.modify(ref, part=rebuilt)))

    def test_a_plain_class_does_not_read_another_subtype(self):
        rest = ("rest", UnknownFields, field(default_factory=UnknownFields))
        for fields in ([("size", int)], [("size", int), rest]):
            duct = make_dataclass("Duct", [("section", make_dataclass("Round", fields))])
            own, other = (
                self.store(duct, section={"@type": name, "size": 9}) for name in ("Round", "Square")
            )
            self.assertEqual(self.get(own).section.size, 9)
            self.assertRaisesRegex(WrongTypeError, "Square, not Round", self.get, other)

    def test_a_set_or_dict_that_would_hide_an_entry_is_not_read(self):
        bolt = make_dataclass("Bolt", [("count", int, field(compare=False))], frozen=True)
        metal = enum.Enum("Metal", {"IRON": 1, "STEEL": 1})
        times = [f"2027-01-10T10:00:00.000001{nanos}Z" for nanos in (100, 300)]
        for hint, stored in (
            (frozenset[bolt], StoredSet([{"count": 1}, {"count": 2}])),
            (set[datetime], StoredSet(times)),
            (set[datetime], times),
            (dict[datetime, int], StoredSet([(time, 1) for time in times])),
            (dict[metal, int], {"IRON": 1, "STEEL": 2}),
        ):
            with self.subTest(hint):
                ref = self.store(make_dataclass("Kit", [("parts", hint)]), parts=stored)
                self.assertRaisesRegex(WrongTypeError, "tells them apart", self.get, ref)
        repeats = self.store(make_dataclass("Kit", [("parts", set[int])]), parts=[1, 1])
        self.assertEqual(self.get(repeats).parts, {1})

    def test_a_document_keeps_the_sets_and_lists_inside_elements(self):
        def put(stored, value):
            ref = self.db.update(lambda tx: tx.create(Document("Pipe", {"parts": stored})))
            self.db.write(lambda tx: tx.put(ref, Document("Pipe", {"parts": value})))

        one = StoredSet([1])
        for stored, swapped in (
            ([{"holes": one}], [{}, {"holes": [1]}]),
            ([[[1]]], [[one]]),
            (StoredSet([(1, one)]), StoredSet([(2, [1])])),
        ):
            with self.subTest(stored):
                self.assertRaisesRegex(WrongTypeError, "would become", put, stored, swapped)
        put([one, [1]], [[1], one])
        put([{"@type": "Flange", "holes": one}], [{"@type": "Plate", "holes": [1]}])

    def test_a_document_keeps_a_set_that_stands_beside_a_list(self):
        def put(stored, value):
            ref = self.db.update(lambda tx: tx.create(Document("Pipe", {"parts": stored})))
            self.db.write(lambda tx: tx.put(ref, Document("Pipe", {"parts": value})))

        one, two = StoredSet([1]), StoredSet([2])
        pairs = StoredSet([(one, [2])])
        for stored, swapped in (
            ([one, [2]], [[1], [2]]),
            ([one, [2]], [[3], [4]]),
            ([one, [2]], [[1], two]),
            (pairs, StoredSet([([3], two)])),
            (pairs, StoredSet([(one, [2]), ([3], [4])])),
            (StoredSet([([one], [[2]])]), StoredSet([([one], [[2], two])])),
        ):
            with self.subTest(swapped):
                self.assertRaisesRegex(WrongTypeError, "would become", put, stored, swapped)
        put([one, [2]], [[9], StoredSet([4]), [3]])
        put([one, [2]], [[2]])
        put(pairs, StoredSet([(two, [1]), (one, [])]))

    def test_a_new_record_keeps_the_value_that_its_factory_gives(self):
        @dataclass
        class Inspection:
            result: str
            by: str = field(default_factory=lambda: "ada")

        @dataclass
        class Weld:
            last: Inspection
            log: list[Inspection]

        old, new = {"result": "failed"}, {"result": "passed", "by": "ada"}
        ref = self.store(Weld, last=old, log=[old])
        passed = Inspection(**new)
        stored = self.modify(ref, last=passed, log=[*self.get(ref).log, passed])
        self.assertEqual(stored, {"last": new, "log": (old, new)})

    def test_a_stored_field_does_not_move_to_a_neighbour(self):
        port = make_dataclass("Port", [("name", str), ("gasket", Gasket)])
        pump = make_dataclass("Pump", [("ports", list[port])])
        inlet = {"name": "in", "gasket": {"bore": 50, "grade": "A"}}
        ref = self.store(pump, ports=[inlet, {"name": "out", "gasket": {"bore": 80}}])
        stored = self.modify(ref, ports=[port("in", Gasket(80)), port("out", Gasket(110))])
        self.assertEqual(stored["ports"][0]["gasket"], {"bore": 80, "grade": "A"})

    def test_a_constructor_may_copy_records_that_lack_a_field(self):
        @dataclass
        class Pump:
            name: str
            flanges: list[Flange]
            gaskets: set[Gasket]

            def __post_init__(self):
                self.flanges, self.gaskets = copy.deepcopy((self.flanges, self.gaskets))

        parts = {
            "flanges": ({"bolts": 4}, {"bolts": 4, "grade": "A"}),
            "gaskets": StoredSet([{"bore": 50}]),
        }
        ref = self.store(Pump, name="a", **parts)
        stored = self.modify(ref, name="b")  # The copies are new records.
        self.assertEqual(stored["flanges"], ({"bolts": 4, "grade": "A"},) * 2)
        self.assertEqual(stored["gaskets"], ({"bore": 50, "grade": "A"},))
        other = self.store(Pump, name="a", **parts)
        self.db.write(lambda tx: tx.delete(other))

    def test_a_default_that_differs_each_time_is_stored_as_the_program_saw_it(self):
        ref = self.store(make_dataclass("Tag", [("serial", UUID, field(default_factory=uuid4))]))
        written = self.db.update(lambda tx: tx.modify(ref, lambda same: same))
        self.assertEqual(self.get(ref), written)

    def test_a_map_of_characters_is_a_dict_and_keeps_its_form(self):
        cls = make_dataclass("Ship", [("decks", dict[str, int])])
        for pairs in [("A", 1), ("$", 2)], []:
            ref = self.store(cls, decks=StoredSet(pairs))
            self.assertEqual(self.get(ref).decks, dict(pairs))
            self.assertEqual(self.modify(ref, decks={"$": 3}), {"decks": (("$", 3),)})

    def test_nothing_that_can_be_changed_is_shared_between_reads(self):
        def add_notes(self):
            object.__setattr__(self, "notes", [])

        for fields, namespace in (
            ([("notes", Any, field(default_factory=list))], {}),
            ([("notes", tuple[str, ...], field(default_factory=list))], {}),
            ([], {"__post_init__": add_notes}),
            ([], {"notes": cached_property(lambda self: [])}),
        ):
            with self.subTest((fields, namespace)):
                ref = self.store(make_dataclass("Pipe", fields, namespace=namespace, frozen=True))
                self.get(ref).notes.append("approved")
                self.assertEqual(self.get(ref).notes, [])

    def test_an_immutable_value_is_decoded_once(self):
        cls = make_dataclass("Pipe", [("ends", tuple[Flange, ...]), ("rest", Any)], frozen=True)
        ref = self.store(cls, ends=[{"bolts": 4}], rest={"a": [1]})
        self.assertTrue(self.db.read(lambda view: view.get(ref) is view.get(ref)))

    def test_the_programs_decimal_context_changes_no_value(self):
        cls = make_dataclass("Cure", [("time", timedelta), ("limit", float)])
        with decimal.localcontext(prec=3, traps=[decimal.FloatOperation]):
            for time in timedelta(20, 7, 1), -timedelta(20, 7, 1), timedelta(microseconds=-1):
                for value in cls(time, 1.0), cls(time, float("-inf")):
                    ref = self.db.update(lambda tx, value=value: tx.create(value))
                    self.assertEqual(self.get(ref), value)

    def test_an_offset_of_under_a_minute_reads_back(self):
        cls = make_dataclass("Survey", [("at", OffsetDateTime)])
        value = cls(datetime(2027, 1, 1, tzinfo=timezone(timedelta(seconds=30))))
        self.assertEqual(self.get(self.db.update(lambda tx: tx.create(value))), value)
