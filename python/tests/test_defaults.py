"""Fields that have defaults."""

import copy
import unittest
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from types import MappingProxyType
from uuid import UUID, uuid4

from keelson import Document, KeyIndex, Ref, WrongTypeError

from .cluster import connection


@dataclass(frozen=True)
class Flange:
    bore: int
    rating: int = 16


@dataclass(frozen=True)
class Port:
    name: str
    flange: Flange


@dataclass
class Pump:
    ports: list[Port]


class DefaultsTest(unittest.TestCase):
    def setUp(self):
        self.db = connection("ann")

    def store(self, cls, **fields):
        return Ref(cls, self.db.update(lambda tx: tx.create(Document(cls.__name__, fields))).id)

    def stored(self, ref):
        return self.db.read(lambda view: view.get(Ref(Document, ref.id))).fields

    def test_an_added_element_keeps_a_value_that_its_factory_also_gives(self):
        user = "ann"

        @dataclass
        class Inspection:
            result: str
            by: str = field(default_factory=lambda: user)

        @dataclass
        class Weld:
            inspections: list[Inspection]

        weld = self.store(Weld, inspections=[{"result": "failed"}])
        added = Inspection("passed", by="ann")
        self.db.write(lambda tx: tx.modify(weld, lambda old: Weld([*old.inspections, added])))
        user = "bob"
        self.assertEqual(self.db.read(lambda view: view.get(weld)).inspections[-1], added)

    def test_an_objects_own_value_that_its_factory_also_gives_is_stored_only_by_force(self):
        @dataclass
        class Survey:
            result: str
            by: str = field(default_factory=lambda: "ann")
            notes: list[str] = field(default_factory=list)

        survey, own = self.store(Survey, result="failed"), Survey("passed", by="ann")
        with self.assertRaisesRegex(WrongTypeError, "Survey.by .*force=True"):
            self.db.write(lambda tx: tx.put(survey, own))
        self.db.write(lambda tx: tx.put(survey, own, force=True))
        self.assertEqual(self.stored(survey), {"result": "passed", "by": "ann", "notes": ()})

    def test_an_untouched_element_stores_nothing_that_a_factory_gave(self):
        @dataclass
        class Inspection:
            result: str
            serial: UUID = field(default_factory=uuid4)

        @dataclass
        class Weld:
            tag: str
            inspections: list[Inspection]

        weld = self.store(Weld, tag="W-1", inspections=[{"result": "failed"}])

        def put_twice(tx):
            old = tx.get(weld)
            tx.put(weld, replace(old, tag="W-3"))
            tx.put(weld, replace(old, tag="W-2"))

        self.db.write(put_twice)
        self.assertEqual(self.stored(weld), {"tag": "W-2", "inspections": ({"result": "failed"},)})

    def test_a_factory_may_give_what_cannot_be_copied(self):
        @dataclass
        class Deck:
            loads: Mapping[str, int] = field(default_factory=lambda: MappingProxyType({"a": 1}))

        deck = self.store(Deck)
        self.assertEqual(self.db.read(lambda view: view.get(deck)).loads, {"a": 1})

    def test_a_write_stores_nothing_that_a_factory_gave_an_earlier_transaction(self):
        user = "ann"

        @dataclass
        class Survey:
            result: str
            by: str = field(default_factory=lambda: user)

        survey = self.store(Survey, result="failed")
        self.db.read(lambda view: view.get(survey))
        user = "bob"
        new = self.db.update(lambda tx: tx.modify(survey, lambda s: replace(s, result="passed")))
        self.assertEqual((new.by, self.stored(survey)), ("bob", {"result": "passed"}))

    def test_a_stored_field_stays_when_its_record_comes_to_equal_a_neighbours(self):
        inlet = {"name": "inlet", "flange": {"bore": 50, "rating": 16}}
        pump = self.store(Pump, ports=[inlet, {"name": "outlet", "flange": {"bore": 80}}])

        def widened(port):
            return replace(port, flange=replace(port.flange, bore=port.flange.bore + 30))

        self.db.write(lambda tx: tx.modify(pump, lambda old: Pump(list(map(widened, old.ports)))))
        self.assertEqual(self.stored(pump)["ports"][0]["flange"], {"bore": 80, "rating": 16})

    def test_a_constructor_may_copy_records_that_lack_a_field(self):
        @dataclass
        class Spool:
            name: str
            flanges: list[Flange]

            def __post_init__(self):
                self.flanges = copy.deepcopy(self.flanges)

        spool = self.store(Spool, name="a", flanges=[{"bore": 50}])
        self.db.write(lambda tx: tx.modify(spool, lambda old: replace(old, name="b")))
        self.assertEqual(self.stored(spool)["name"], "b")

    def test_an_indexed_reference_may_have_a_default(self):
        usual = self.store(Flange, bore=50)

        @dataclass
        class Hose:
            end: Ref[Flange] = usual

        by_end = KeyIndex({"end": Ref[Flange]})
        hoses = self.db.update(lambda tx: tx.create_table(Hose, by_end))
        hose = self.db.update(lambda tx: hoses.create(tx, Hose()))
        found = self.db.read(lambda view: list(view.query(hoses.where(by_end, usual))))
        self.assertEqual(found, [hose])
