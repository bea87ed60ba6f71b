"""What Java stores, Python reads and gives back exactly, or is refused."""

import copy
import enum
import operator
import pickle
import unittest
from dataclasses import dataclass, field, make_dataclass, replace
from datetime import UTC, date, datetime, time, timedelta, timezone
from decimal import Decimal
from uuid import UUID

import keelson
from keelson import Document, Index, Ref, RefSet, Root, Sum, UnknownFields, WrongTypeError

from .cluster import connection, java


class Metal(enum.Enum):
    STEEL = 1
    COPPER = 2


@dataclass(frozen=True)
class Valve:
    tag: str
    turns: int | None


@keelson.stored_as("Elbow")
@dataclass(frozen=True)
class Bend:
    degrees: float


@dataclass(frozen=True, slots=True)
class Point:
    x: float
    y: float
    z: float


@dataclass(frozen=True)
class FlatPoint:
    x: float
    y: float


@dataclass(frozen=True)
class Part:
    name: str


@dataclass(frozen=True)
class Everything:
    name: str
    count: int
    flag: bool
    grade: str | None
    pressure: float | None
    note: str | None
    odd: list[float]
    price: Decimal
    huge: int
    uuid: UUID
    made: datetime
    cure: timedelta
    day: date
    shift: time
    local: keelson.LocalDateTime
    offset: keelson.OffsetDateTime
    mesh: bytes
    metal: Metal
    fittings: tuple[Valve | Bend, ...]
    route: list[Point]
    tags: frozenset[str]
    attributes: dict[str, int]
    frames: dict[int, Point]
    part: Ref[Part]
    by_name: Index[str, Part] = field(metadata={"stored_as": "byName"})
    by_frame: Index[int, Part] = field(metadata={"stored_as": "byFrame"})
    members: RefSet[Part]
    weight: Sum


def declaring(**fields):
    """Another version of the class, which carries the fields that it leaves out."""
    return make_dataclass("Everything", [*fields.items(), ("rest", UnknownFields)])


class JavaObjectTest(unittest.TestCase):
    def setUp(self):
        java("store")
        self.db = connection("ada")
        self.ref = self.db.read(lambda view: view.root(Root("sample", Ref[Everything])))
        self.stored = java("bytes")

    def get(self, cls):
        return self.db.read(lambda view: view.get(Ref(cls, self.ref.id)))

    def modify(self, cls, **changes):
        ref = Ref(cls, self.ref.id)
        return self.db.write(lambda tx: tx.modify(ref, lambda old: replace(old, **changes)))

    def test_every_type_is_read(self):
        read = self.get(Everything)
        self.assertEqual(read.name, 'Rør "7"\n🚢\0')
        self.assertEqual((read.count, read.grade, read.pressure), (-(2**63), None, None))
        self.assertEqual(repr(read.odd), "[-0.0, 2.0, nan, -inf, 5e-324]")
        self.assertEqual(str(read.price), "1.50")
        self.assertTrue(read.huge == -(10**5000))
        self.assertEqual(read.made, datetime(2027, 1, 15, 8, 0, 0, 123456, UTC))
        self.assertEqual(read.cure, timedelta(seconds=-90061))
        self.assertEqual((read.mesh, read.metal), (b"\0\xff\2", Metal.COPPER))
        self.assertEqual(read.fittings, (Valve("V1", None), Bend(90)))
        self.assertEqual((read.attributes, read.frames[12].z), ({"$ref": 7}, 1e21))

    def test_what_is_passed_on_keeps_its_bytes(self):
        for cls in (
            Everything,
            Document,
            declaring(name=str),
            declaring(price=float, odd=list[float]),
        ):
            with self.subTest(cls):
                self.assertGreater(self.modify(cls), 0)
                self.assertEqual(java("bytes"), self.stored)

    def test_a_copy_keeps_its_bytes(self):
        for cls in (Everything, Document):
            for duplicate in (copy.deepcopy, lambda old: pickle.loads(pickle.dumps(old))):

                def change(old, duplicate=duplicate):
                    if isinstance(old, Document):
                        return duplicate(old)
                    names = ("made", "cure", "shift", "local", "offset", "price", "odd")
                    return replace(old, **{name: duplicate(getattr(old, name)) for name in names})

                with self.subTest((cls, duplicate)):
                    ref = Ref(cls, self.ref.id)
                    self.db.write(lambda tx, ref=ref, change=change: tx.modify(ref, change))
                    self.assertTrue(java("bytes") == self.stored)

    def test_no_part_of_a_document_can_be_changed(self):
        def check(value):
            self.assertNotIsInstance(value, list | set | bytearray)
            if isinstance(value, dict):
                key = next(iter(value))
                for change in ("clear", "popitem", "pop", "setdefault", "update", "__delitem__"):
                    self.assertRaisesRegex(TypeError, "in place", getattr(value, change), key)
                self.assertRaises(TypeError, operator.setitem, value, key, 0)
                self.assertRaises(TypeError, operator.ior, value, {key: 0})
                value = tuple(value.values())
            for part in value if isinstance(value, tuple) else ():
                check(part)

        check(self.get(Document).fields)
        self.assertEqual(self.get(Document).replace(count=1).fields["count"], 1)
        self.modify(Document)
        self.assertEqual(java("bytes"), self.stored)

    def test_java_reads_whole_what_python_makes(self):
        oslo = timezone(timedelta(hours=1))
        self.modify(
            Everything,
            price=Decimal("2.500"),
            made=datetime(2027, 1, 1, 12, tzinfo=oslo),
            cure=timedelta(seconds=-0.5),
            shift=time(7),
            local=datetime(2027, 1, 1),
            offset=datetime(2027, 1, 1, tzinfo=oslo),
            fittings=(Bend(45), Valve("V2", 3)),
            pressure=6,
        )

        def add(tx):
            sample, part = tx.get(self.ref), tx.create(Part("bolt"))
            sample.by_name.put(tx, "bolt", part)
            sample.members.add(tx, part)
            sample.weight.add(tx, 96)

        self.db.write(add)
        self.assertEqual(
            java("rewrite"),
            "[2.500, 2027-01-01T11:00:00Z, PT-0.5S, 07:00, 2027-01-01T00:00,"
            " 2027-01-01T00:00+01:00, [Bend[degrees=45.0], Valve[tag=V2, turns=Optional[3]]],"
            " Optional[6.0], [bolt, flange], 1, 96]",
        )

    def test_a_time_that_is_changed_forgets_its_stored_text(self):
        read = self.get(Everything)
        self.modify(Everything, made=read.made + timedelta(1), shift=read.shift.replace(hour=9))
        self.assertIn("2027-01-16T08:00:00.123456Z, PT-25H-1M-0.999999999S, 09:00", java("rewrite"))

    def test_a_time_with_an_offset_can_become_an_instant(self):
        self.modify(Everything, offset=datetime(2027, 1, 1, 9, tzinfo=timezone(timedelta(hours=1))))
        java("rewrite")  # Java leaves the seconds out, which an instant must have.
        self.modify(Everything, made=self.get(Everything).offset)
        self.assertEqual(self.get(Document).fields["made"], "2027-01-01T08:00:00Z")

    def test_a_class_that_loses_anything_reads_but_does_not_write(self):
        for cls in (
            make_dataclass("Everything", [("name", str)]),
            declaring(route=list[FlatPoint]),
            declaring(route=set[Point]),
            declaring(tags=list[str]),
        ):
            with self.subTest(cls.__annotations__):
                self.get(cls)
                with self.assertRaisesRegex(WrongTypeError, "read in part"):
                    self.modify(cls)
                with self.assertRaises(WrongTypeError):
                    self.db.write(lambda tx, cls=cls: tx.delete(Ref(cls, self.ref.id)))
        self.assertEqual(java("bytes"), self.stored)

    def test_a_class_that_alters_what_it_reads_does_not_write(self):
        @keelson.stored_as("Everything")
        @dataclass
        class Tidy:
            name: str
            rest: UnknownFields

            def __post_init__(self):
                self.name = self.name.upper()

        with self.assertRaisesRegex(WrongTypeError, "Everything.name is .*would become"):
            self.modify(Tidy)

    def test_what_was_read_in_part_is_not_copied_elsewhere(self):
        point = self.get(declaring(route=list[FlatPoint])).route[0]
        with self.assertRaisesRegex(WrongTypeError, "FlatPoint lacks z"):
            self.db.write(lambda tx: tx.create(point))

    def test_a_list_in_a_frozen_class_is_not_shared(self):
        for _ in range(5):
            self.assertEqual(self.get(Everything).odd.pop(), 5e-324)

    def test_force_discards(self):
        cls = make_dataclass("Everything", [("name", str)])
        self.db.write(lambda tx: tx.put(Ref(cls, self.ref.id), cls("bare"), force=True))
        self.assertEqual(self.get(Document), Document("Everything", {"name": "bare"}))

    def test_a_field_of_another_type_is_named(self):
        for name, kind in {
            "name": int,
            "flag": int,
            "price": int,
            "count": str,
            "pressure": float,
            "huge": float,
            "local": datetime,
            "attributes": Ref[Part],
            "absent": str,
        }.items():
            with self.subTest(name), self.assertRaisesRegex(WrongTypeError, f"Everything.{name}:"):
                self.get(declaring(**{name: kind}))

    def test_a_value_of_another_type_is_named(self):
        for name, value in {
            "name": None,
            "count": True,
            "pressure": 2**53 + 1,
            "made": datetime(2027, 1, 1),
            "day": datetime(2027, 1, 1),
            "tags": ["fuel"],
            "odd": "12",
        }.items():
            with self.subTest(name), self.assertRaisesRegex(TypeError, f"Everything.{name}:"):
                self.modify(Everything, **{name: value})

    def test_an_index_can_be_pickled(self):
        sample = self.get(Everything)
        index = pickle.loads(pickle.dumps(sample.by_name))
        self.assertEqual(self.db.read(lambda view: index.get(view, "flange")), sample.part)

    def test_a_key_must_fit_the_index(self):
        sample = self.get(Everything)
        with self.assertRaisesRegex(WrongTypeError, "expected Integer"):
            self.db.write(lambda tx: sample.by_frame.put(tx, 2**31, sample.part))


@dataclass(frozen=True)
class Weld:
    length: float
    passes: int = 1


@dataclass(frozen=True)
class Seam:
    name: str
    welds: list[Weld]
    checked: bool = False
    next: Ref["Seam"] | None = None


class ImportedObjectTest(unittest.TestCase):
    def test_nothing_is_invented_or_respelled(self):
        db = connection("ada")
        welds = keelson.UnstatedArray([{"length": 50}])
        raw = db.update(lambda tx: tx.create(Document("Seam", {"name": "a", "welds": welds})))
        seam = Ref(Seam, raw.id)

        db.write(lambda tx: tx.modify(seam, lambda old: replace(old, name="b")))
        fields = db.read(lambda view: view.get(raw)).fields
        self.assertEqual(repr(fields), "{'name': 'b', 'welds': ({'length': 50},)}")
        self.assertIsInstance(fields["welds"], keelson.UnstatedArray)

        db.write(lambda tx: tx.modify(seam, lambda old: replace(old, checked=True, next=seam)))
        self.assertTrue(db.read(lambda view: view.get(view.get(seam).next).checked))
