"""Classes that hold others of their own kind, some with a newer tool's fields."""

import unittest
from dataclasses import dataclass, field, replace

from keelson import Document, Ref, UnknownFields, WrongTypeError

from .cluster import connection


@dataclass(frozen=True)
class Assembly:
    name: str
    parts: tuple["Assembly", ...] = ()
    rest: UnknownFields = field(default_factory=UnknownFields)


class TreesTest(unittest.TestCase):
    def setUp(self):
        self.db = connection("ann")
        seal = {"name": "seal", "parts": [], "maker": "Acme"}
        pump = Document("Assembly", {"name": "pump", "parts": [{"name": "shaft", "parts": [seal]}]})
        self.pump = Ref(Assembly, self.db.update(lambda tx: tx.create(pump)).id)

    def give_the_shaft(self, *parts):
        def changed(pump):
            return replace(pump, parts=(replace(pump.parts[0], parts=parts),))

        self.db.write(lambda tx: tx.modify(self.pump, changed))

    def test_a_child_is_removed_with_its_unknown_fields(self):
        self.give_the_shaft()
        self.assertEqual(self.db.read(lambda view: view.get(self.pump)).parts[0].parts, ())

    def test_a_child_is_not_rebuilt_without_them(self):
        for name in ("seal", "shaft", "pump"):
            with self.assertRaisesRegex(WrongTypeError, "maker"):
                self.give_the_shaft(Assembly(name))
