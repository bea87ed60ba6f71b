"""A record is rebuilt without its unknown fields, and the same write changes its neighbours."""

import unittest
from dataclasses import dataclass, field, replace

from keelson import Document, Ref, UnknownFields, WrongTypeError

from .cluster import connection


@dataclass(frozen=True)
class Flange:
    bore: int
    rest: UnknownFields = field(default_factory=UnknownFields)


@dataclass(frozen=True)
class Port:
    flange: Flange
    rest: UnknownFields = field(default_factory=UnknownFields)


@dataclass
class Pump:
    flanges: dict[str, Flange]


@dataclass
class Tank:
    ports: list[Port]


SMALL, LARGE = {"bore": 50, "rating": 16}, {"bore": 80, "rating": 16}


class RebuiltRecordsTest(unittest.TestCase):
    def assert_refused(self, cls, fields, change):
        db = connection("ann")
        ref = Ref(cls, db.update(lambda tx: tx.create(Document(cls.__name__, fields))).id)
        with self.assertRaises(WrongTypeError):
            db.write(lambda tx: tx.modify(ref, change))

    def test_a_changed_copy_of_another_entry_hides_no_loss(self):
        def change(old):
            drain = replace(old.flanges["out"], bore=25)
            return Pump(old.flanges | {"in": Flange(65), "drain": drain})

        self.assert_refused(Pump, {"flanges": {"in": SMALL, "out": LARGE}}, change)

    def test_a_removed_neighbour_hides_no_loss(self):
        ports = [{"flange": SMALL, "sealed": True}, {"flange": LARGE}]
        self.assert_refused(Tank, {"ports": ports}, lambda old: Tank([Port(old.ports[0].flange)]))

    def test_nor_does_a_changed_copy_in_a_sibling_of_its_holder(self):
        @dataclass
        class Cooler:
            inlet: Port
            outlet: Port

        def change(old):
            return Cooler(Port(Flange(65)), Port(replace(old.inlet.flange, bore=25)))

        ports = {"inlet": {"flange": SMALL}, "outlet": {"flange": {"bore": 80}}}
        self.assert_refused(Cooler, ports, change)

    @unittest.expectedFailure
    def test_nor_does_a_changed_copy_in_another_element_of_a_list(self):
        def change(old):
            return Tank([Port(Flange(65)), Port(replace(old.ports[0].flange, bore=25))])

        ports = [{"flange": SMALL}, {"flange": {"bore": 80}}]
        self.assert_refused(Tank, {"ports": ports}, change)
