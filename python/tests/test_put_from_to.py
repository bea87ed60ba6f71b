import copy
import unittest
from dataclasses import dataclass, field, make_dataclass, replace
from uuid import UUID, uuid4

import keelson
from keelson import Document, Ref, StoredSet

from .cluster import connection


@dataclass(frozen=True)
class Span:
    start: int
    end: int

    def __post_init__(self):
        if self.start > self.end:
            raise ValueError("it runs backwards")


NamedSpan = make_dataclass("Span", [("start", int), ("end", int), ("name", str, "")], frozen=True)


@dataclass(frozen=True)
class Tee:
    bore: int
    branch: int

    def __post_init__(self):
        object.__setattr__(self, "branch", min(self.branch, self.bore))


@dataclass(frozen=True)
class Flange:
    bore: int
    wall: float = 4.0


@dataclass
class Spool:
    name: str
    inlet: Flange
    spares: list[Flange]
    blinds: frozenset[Flange]


class PutFromToTest(unittest.TestCase):
    def setUp(self):
        self.db = connection("ada")
        self.first = Span(0, 9)
        self.ref = self.db.update(lambda tx: tx.create(self.first))

    def value(self, ref=None):
        return self.db.read(lambda view: view.get(ref or self.ref))

    def test_it_keeps_a_change_of_another_field(self):
        self.db.write(lambda tx: tx.put(self.ref, Span(0, 7)))
        self.db.write(lambda tx: tx.put(self.ref, self.first, Span(2, 9)))
        self.assertEqual(self.value(), Span(2, 7))

    def test_a_dict_with_tuples_for_keys_takes_its_first_set(self):
        grid = make_dataclass("Grid", [("trades", dict[tuple[int, ...], frozenset[str] | None])])
        empty, manned = grid({(1, 2): None}), grid({(1, 2): frozenset({"welder"})})
        ref = self.db.update(lambda tx: tx.create(empty))
        self.db.write(lambda tx: tx.put(ref, empty, manned))
        self.assertEqual(self.value(ref), manned)

    def test_it_writes_nothing_if_no_field_differs(self):
        self.db.write(lambda tx: tx.put(self.ref, Span(0, 7)))
        self.assertEqual(self.db.write(lambda tx: tx.put(self.ref, self.first, Span(0, 9))), 0)

    def test_a_change_in_place_of_a_shared_list_is_refused(self):
        tagged = make_dataclass("Tagged", [("name", str), ("tags", list[str])], frozen=True)
        old = tagged("main", ["a"])
        ref = self.db.update(lambda tx: tx.create(old))
        new = replace(old, name="riser")
        new.tags.append("b")
        with self.assertRaisesRegex(keelson.StaleValueError, "deepcopy"):
            self.db.write(lambda tx: tx.put(ref, old, new))

        new.tags.pop()
        self.db.write(lambda tx: tx.put(ref, old, new))
        self.assertEqual(self.value(ref), new)

    def test_a_stale_field_is_refused_and_the_transaction_goes_on(self):
        def body(tx):
            tx.put(self.ref, Span(2, 9))
            with self.assertRaises(keelson.StaleValueError) as refusal:
                tx.put(self.ref, self.first, Span(2, 8))
            return refusal.exception.fields

        self.assertEqual(self.db.update(body), ["start"])
        self.assertEqual(self.value(), Span(2, 9))

    def test_the_class_checks_the_combination(self):
        def body(tx):
            tx.put(self.ref, Span(0, 3))
            with self.assertRaisesRegex(ValueError, "it runs backwards"):
                tx.put(self.ref, self.first, Span(6, 9))

        self.db.write(body)
        self.assertEqual(self.value(), Span(0, 3))

    def test_an_absent_field_stays_absent_until_it_is_changed(self):
        named, document = Ref(NamedSpan, self.ref.id), Ref(keelson.Document, self.ref.id)
        old = self.value(named)
        self.db.write(lambda tx: tx.put(named, old, replace(old, start=2)))
        self.assertEqual(self.value(document).fields, {"start": 2, "end": 9})
        self.db.write(lambda tx: tx.put(named, old, replace(old, name="bay")))
        self.assertEqual(self.value(named), NamedSpan(2, 9, "bay"))
        with self.assertRaisesRegex(keelson.WrongTypeError, "name"):
            self.db.write(lambda tx: tx.put(self.ref, self.first, Span(0, 8)))

    def test_it_takes_documents(self):
        document = Ref(keelson.Document, self.ref.id)
        old, new = (keelson.Document("Span", {"start": n, "end": 9}) for n in (0, 2))
        self.db.write(lambda tx: tx.put(self.ref, Span(0, 7)))
        self.db.write(lambda tx: tx.put(document, old, new))
        self.assertEqual(self.value(), Span(2, 7))

    def test_none_is_no_value_to_put(self):
        self.db.write(lambda tx: tx.put(self.ref, Span(0, 7)))
        with self.assertRaises((TypeError, ValueError, keelson.WrongTypeError)):
            self.db.write(lambda tx: tx.put(self.ref, self.first, None))
        self.assertEqual(self.value(), Span(0, 7))

    def test_an_absent_field_with_a_factory_is_stored_only_if_it_is_changed(self):
        for kind, factory, given in ((UUID, uuid4, uuid4()), (str, str, "bay")):
            extra = ("extra", kind, field(default_factory=factory))
            newer = make_dataclass("Span", [("start", int), ("end", int), extra], frozen=True)
            ref = Ref(newer, self.db.update(lambda tx: tx.create(self.first)).id)
            old = self.value(ref)
            self.db.write(lambda tx, ref=ref, old=old: tx.put(ref, old, replace(old, start=2)))
            self.assertEqual(
                self.value(Ref(keelson.Document, ref.id)).fields, {"start": 2, "end": 9}
            )
            new = replace(old, extra=given)
            self.db.write(lambda tx, ref=ref, old=old, new=new: tx.put(ref, old, new))
            self.assertEqual(self.value(ref), newer(2, 9, given))

    def test_a_combination_that_the_class_would_change_is_refused(self):
        old = Tee(100, 50)
        ref = self.db.update(lambda tx: tx.create(old))

        def body(tx):
            tx.put(ref, old, Tee(60, 50))
            with self.assertRaisesRegex(keelson.WrongTypeError, "combination"):
                tx.put(ref, old, Tee(100, 80))

        self.db.write(body)
        self.assertEqual(self.value(Ref(Document, ref.id)).fields, {"bore": 60, "branch": 50})

    def test_the_records_of_a_deep_copy_stay_as_they_are_stored(self):
        absent, stored = {"bore": 5}, {"bore": 5, "wall": 4.0}
        fields = {
            "name": "main",
            "inlet": absent,
            "spares": (stored, absent),
            "blinds": StoredSet([absent]),
        }
        document = self.db.update(lambda tx: tx.create(Document("Spool", fields)))
        ref = Ref(Spool, document.id)
        old = self.value(ref)
        self.db.write(lambda tx: tx.modify(document, lambda it: it.replace(inlet={"bore": 6})))

        new = copy.deepcopy(old)
        new.name = "riser"
        new.spares.append(Flange(5))
        self.db.write(lambda tx: tx.put(ref, old, new))
        changes = {"name": "riser", "inlet": {"bore": 6}, "spares": (stored, absent, stored)}
        self.assertEqual(self.value(document).fields, fields | changes)

    def test_a_document_is_stale_only_in_what_it_changes_or_may_have_changed_in_place(self):
        mine = Document("Pipe", {"name": "main", "inlet": {"bore": 5}, "tags": ["a"], "length": 1})
        ref = self.db.update(lambda tx: tx.create(mine))
        read = self.value(ref)
        self.db.write(lambda tx: tx.modify(ref, lambda it: it.replace(length=2)))
        for old in (read, mine):
            self.db.write(lambda tx, old=old: tx.put(ref, old, old.replace(name="riser")))
            self.assertEqual(self.value(ref), read.replace(name="riser", length=2))
            self.db.write(lambda tx: tx.modify(ref, lambda it: it.replace(name="main")))

        mine.fields["tags"].append("b")
        with self.assertRaises(keelson.StaleValueError) as refusal:
            self.db.write(lambda tx: tx.put(ref, mine, mine.replace(name="riser")))
        self.assertEqual(refusal.exception.fields, ["tags"])

    def test_a_change_in_place_is_seen_even_if_equality_ignores_it(self):
        note = make_dataclass("Note", [("text", str, field(compare=False))])
        old = make_dataclass("Noted", [("name", str), ("note", note)])("main", note("a"))
        ref = self.db.update(lambda tx: tx.create(old))
        old.note.text = "b"
        with self.assertRaises(keelson.StaleValueError):
            self.db.write(lambda tx: tx.put(ref, old, replace(old, name="riser")))
