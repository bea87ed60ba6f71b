"""A record is rebuilt without its unknown fields, and the same write changes its neighbours."""

import unittest
from dataclasses import dataclass, field, make_dataclass, replace

from keelson import Document, Ref, StoredSet, UnknownFields, WrongTypeError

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


@dataclass(frozen=True)
class Zone:
    name: str
    parts: frozenset["Zone"] = frozenset()
    rest: UnknownFields = field(default_factory=UnknownFields)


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

    def test_nor_does_a_changed_copy_in_another_element_of_a_list(self):
        def change(old):
            return Tank([Port(Flange(65)), Port(replace(old.ports[0].flange, bore=25))])

        ports = [{"flange": SMALL}, {"flange": {"bore": 80}}]
        self.assert_refused(Tank, {"ports": ports}, change)

    def test_nor_one_that_has_moved_as_the_list_became_shorter(self):
        def change(old):
            return Tank([Port(Flange(65)), Port(replace(old.ports[2].flange, bore=25))])

        ports = [{"flange": {"bore": bore}} for bore in (10, 20)] + [{"flange": SMALL}]
        self.assert_refused(Tank, {"ports": ports}, change)

    def test_nor_one_in_a_set_or_among_keys(self):
        def changed(ports):
            (old,) = (port.flange for port in ports if port.flange.bore == 50)
            return {Port(Flange(65)), Port(replace(old, bore=25))}

        ports = [{"flange": SMALL}, {"flange": {"bore": 80}}]
        of_set = make_dataclass("Tank", [("ports", set[Port])])
        self.assert_refused(of_set, {"ports": StoredSet(ports)}, lambda t: of_set(changed(t.ports)))
        of_keys = make_dataclass("Tank", [("ports", dict[Port, int])])
        self.assert_refused(
            of_keys,
            {"ports": StoredSet([(port, 1) for port in ports])},
            lambda tank: of_keys(dict.fromkeys(changed(tank.ports), 1)),
        )

    def test_a_tree_in_sets_gains_a_child_below_a_node_with_unknown_fields(self):
        def grown(root):
            (deck,) = root.parts
            return replace(root, parts=frozenset({replace(deck, parts=frozenset({Zone("hold")}))}))

        db = connection("ann")
        deck = {"name": "deck", "parts": StoredSet([]), "height": 3}
        ship = Document("Zone", {"name": "ship", "parts": StoredSet([deck])})
        ref = db.update(lambda tx: tx.create(ship))
        db.write(lambda tx: tx.modify(Ref(Zone, ref.id), grown))
        (stored,) = db.read(lambda view: view.get(ref)).fields["parts"]
        self.assertEqual((stored["height"], len(stored["parts"])), (3, 1))
