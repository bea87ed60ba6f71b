"""The cases of typed-rules.txt, which Java's `TypedRulesTest` runs too."""

import json
import unittest
from dataclasses import dataclass, field
from decimal import Decimal
from pathlib import Path

from keelson import Ref, UnknownFields, WrongTypeError

from .cluster import connection


@dataclass
class Flange:
    bolts: int
    grade: int = 0
    rest: UnknownFields = field(default_factory=UnknownFields)


@dataclass
class Valve:
    inlet: Flange | None
    outlet: Flange | None
    price: Decimal | None
    spares: list[Flange] = field(default_factory=list)
    byName: dict[str, Flange] = field(default_factory=dict)
    byDeck: dict[int, Flange] = field(default_factory=dict)
    tags: set[str] = field(default_factory=set)
    turns: int = 0
    rest: UnknownFields = field(default_factory=UnknownFields)


def canonical(value):
    return json.dumps(value, sort_keys=True)


class TypedRulesTest(unittest.TestCase):
    def test_python_keeps_the_rules(self):
        cases = Path(__file__).with_name("typed-rules.txt").read_text("utf-8").split("\n\n")[1:]
        self.assertTrue(cases)
        for name, *lines in map(str.splitlines, cases):
            with self.subTest(name):
                connection("ada").write(lambda tx, lines=lines: self.check(tx, *lines))

    def check(self, tx, before, value, after):
        target, source = (
            Ref(Valve, tx._call("create", type="Valve", value=json.loads(fields))["object"])
            for fields in (before, value)
        )
        if after == "refused":
            self.assertRaises(WrongTypeError, tx.put, target, tx.get(source))
            after = before
        else:
            tx.put(target, tx.get(source))
        (stored,) = tx._call("get", objects=[target.id])["objects"]
        self.assertEqual(canonical(stored["value"]), canonical(json.loads(after)))
