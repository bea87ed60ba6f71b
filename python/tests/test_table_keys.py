"""A member's key is the one that its class reads, also if `__post_init__` changes it."""

import unittest
from dataclasses import dataclass

import keelson
from keelson import Document, KeyIndex, Ref, Table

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

    @unittest.expectedFailure
    def test_an_object_joins_with_the_key_that_its_class_gives_it(self):
        table = self.db.update(lambda tx: tx.create_table(Drawing, BY_NUMBER))
        ref = Ref(Drawing, self.db.update(lambda tx: tx.create(LOWER_CASE)).id)
        self.db.write(lambda tx: table.add(tx, ref))
        self.assert_is_found_by_its_number(table, ref)

    @unittest.expectedFailure
    def test_an_index_is_not_built_over_keys_that_its_class_changes(self):
        table = self.db.update(lambda tx: tx.create_table(Drawing))
        member = self.db.update(lambda tx: Table(Document, table.id).create(tx, LOWER_CASE))
        try:
            self.db.add_index(table, BY_NUMBER)
        except (ValueError, keelson.KeelsonError) as refusal:
            self.assertIn("__post_init__", str(refusal))
        else:
            self.assert_is_found_by_its_number(table, Ref(Drawing, member.id))
