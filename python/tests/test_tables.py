import contextlib
import itertools
import random
import unittest
from dataclasses import dataclass, replace
from datetime import datetime, time
from functools import partial
from uuid import UUID

import keelson
from keelson import BoxIndex, Document, KeyIndex, LocalDateTime, Ref, Root, Table

from .cluster import ADDRESSES, connection, java


@dataclass(frozen=True)
class Box:
    x0: float
    y0: float
    x1: float
    y1: float


@dataclass(frozen=True)
class Article:
    code: str


@dataclass(frozen=True)
class Fitting:
    tag: str
    system: str = "FUEL"
    deck: int = 0
    box: Box | None = None
    article: Ref[Article] | None = None


@dataclass(frozen=True)
class Survey:
    at: LocalDateTime
    shift: time
    uuid: UUID
    depth: float


@dataclass(frozen=True)
class Skid:
    fittings: list[Fitting]
    spares: dict[str, int]
    base: Box | None = Box(0, 0, 1, 1)


BY_TAG = KeyIndex({"tag": str}, unique=True)
BY_SYSTEM = KeyIndex({"system": str, "deck": int})
BY_ARTICLE = KeyIndex({"article": Ref[Article]}, restrict=True)
BY_BOX = BoxIndex("box", Box)


def tags(view, query):
    return [fitting.tag for fitting in view.get_all(view.query(query))]


class TableTest(unittest.TestCase):
    def setUp(self):
        self.db, self.other = connection("ada"), connection("ben")
        self.table = self.db.update(lambda tx: tx.create_table(Fitting, BY_TAG, BY_ARTICLE, BY_BOX))

    def store(self, *fittings):
        return self.db.update(lambda tx: tx.create_all(Fitting, fittings, self.table))

    def tags(self, query, at=None):
        return self.other.read(lambda view: tags(view, query), at=at)

    def test_queries_give_what_a_search_of_all_members_does(self):
        draw, table = random.Random(1), self.table
        fittings = []
        for i in range(400):
            x, y = draw.uniform(0, 100), draw.uniform(0, 100)
            box = Box(x, y, x + 5, y + 5)
            fittings.append(Fitting(f"Rør {i:03}", draw.choice("AB"), draw.randrange(3), box))
        refs = self.store(*fittings)
        self.db.add_index(table, BY_SYSTEM)
        for query, test in [
            (table.all(), lambda f: True),
            (table.where(BY_SYSTEM, "A"), lambda f: f.system == "A"),
            (table.where(BY_SYSTEM, ("B", 2)), lambda f: (f.system, f.deck) == ("B", 2)),
            (table.range(BY_SYSTEM, ("A", 2), "B"), lambda f: (f.system, f.deck) == ("A", 2)),
            (table.intersecting(BY_BOX, Box(0, 0, 50, 200)), lambda f: f.box.x0 <= 50),
        ]:
            self.assertCountEqual(self.tags(query), [f.tag for f in fittings if test(f)])
        ordered = [fitting.tag for fitting in fittings]
        self.assertEqual(self.tags(table.range(BY_TAG, "Rør 010", "Rør 090")), ordered[10:90])
        self.assertEqual(self.tags(table.range(BY_TAG, descending=True)), ordered[::-1])
        found = self.other.read(lambda view: table.find_all(view, BY_TAG, ["Rør 007", "x"]))
        self.assertEqual(found, [refs[7], None])
        self.assertTrue(self.db.drop_index(table, BY_SYSTEM))
        with self.assertRaisesRegex(keelson.NoSuchObjectError, "It has.*unique index on tag"):
            self.tags(table.where(BY_SYSTEM, "A"))

    def test_a_query_sees_earlier_writes_and_no_later_ones(self):
        self.store(*(Fitting(f"a{i:02}") for i in range(50)))

        def body(tx):
            self.table.create(tx, Fitting("b"))
            met = 0
            for ref in tx.query(self.table.range(BY_TAG)):
                tx.modify(ref, lambda old: replace(old, tag="z" + old.tag))
                met += next(tx.query(self.table.all())) is not None
            return met

        self.assertEqual(self.db.update(body), 51)
        self.assertEqual(self.tags(self.table.range(BY_TAG, "za49")), ["za49", "zb"])

    def test_every_write_keeps_the_constraints(self):
        articles = self.db.update(lambda tx: tx.create_table(Article))
        gate = self.db.update(lambda tx: articles.create(tx, Article("gate")))
        one, two = self.store(Fitting("1", article=gate), Fitting("2"))
        self.assertEqual(self.tags(self.table.where(BY_ARTICLE, gate)), ["1"])
        for body in [
            lambda tx: tx.put(two, Fitting("1")),
            lambda tx: tx.put(Ref(Document, two.id), Document("Fitting", {"tag": "1"}), force=True),
            lambda tx: self.table.add(tx, tx.create(Fitting("1"))),
            lambda tx: tx.delete(gate, force=True),
            lambda tx: articles.remove(tx, gate),
        ]:
            with self.assertRaises(keelson.ConstraintError) as refusal:
                self.db.write(body)
            self.assertIn(one.id, refusal.exception.members)
        self.db.write(lambda tx: (self.table.remove(tx, one), tx.delete(two), tx.delete(gate)))
        self.assertEqual(self.tags(self.table.all()), [])

    def test_mistakes_are_refused(self):
        (ref,) = self.store(Fitting("1"))
        self.db.add_index(self.table, BY_SYSTEM)
        untyped = Table(Document, self.table.id)
        for error, body in [
            (TypeError, lambda tx: tx.create_table(Fitting, KeyIndex({"tga": str}))),
            (TypeError, lambda tx: tx.create_table(Fitting, KeyIndex({"tag": int}))),
            (TypeError, lambda tx: self.table.where(BY_TAG, 1)),
            (TypeError, lambda tx: self.table.create(tx, Article("gate"))),
            (ValueError, lambda tx: self.table.find(tx, BY_SYSTEM, ("FUEL", 0))),
            (ValueError, lambda tx: tx.query(self.table.intersecting(BY_BOX, Box(1, 1, 0, 0)))),
            (ValueError, lambda tx: self.table.create(tx, Fitting("2", box=Box(1, 1, 0, 0)))),
            (keelson.WrongTypeError, lambda tx: Table(Fitting, ref.id).create(tx, Fitting("2"))),
            (keelson.WrongTypeError, lambda tx: untyped.add(tx, Ref(Document, tx.create_sum().id))),
        ]:
            with self.subTest(line=body.__code__.co_firstlineno), self.assertRaises(error):
                self.db.write(body)
        self.assertEqual(self.tags(self.table.all()), ["1"])

    def test_an_absent_field_is_indexed_by_its_default(self):
        older = Document("Fitting", {"tag": "1"})
        self.db.write(lambda tx: Table(Document, self.table.id).create(tx, older))
        self.db.add_index(self.table, KeyIndex({"system": str, "deck": int}, unique=True))
        self.assertEqual(self.tags(self.table.where(BY_SYSTEM, ("FUEL", 0))), ["1"])
        self.assertRaises(keelson.ConstraintError, self.store, Fitting("2"))

    def test_an_absent_record_is_indexed_by_its_default_and_none_is_not(self):
        by_base = BoxIndex("base", Box)
        skids = self.db.update(lambda tx: tx.create_table(Skid, by_base))
        older = Document("Skid", {"fittings": [], "spares": {}})
        ref = self.db.update(lambda tx: Table(Document, skids.id).create(tx, older))
        self.db.write(lambda tx: skids.create(tx, Skid([], {}, None)))
        query = skids.intersecting(by_base, Box(1, 1, 2, 2))
        self.assertEqual(self.db.read(lambda view: [r.id for r in view.query(query)]), [ref.id])

    def test_an_indexed_reference_may_have_a_default(self):
        usual = self.db.update(lambda tx: tx.create(Article("DN50")))

        @dataclass
        class Hose:
            tag: str
            article: Ref[Article] = usual

        by_article = KeyIndex({"article": Ref[Article]})
        hoses = self.db.update(lambda tx: tx.create_table(Hose, by_article))
        self.db.write(lambda tx: hoses.create(tx, Hose("1")))
        self.assertEqual(self.tags(hoses.where(by_article, usual)), ["1"])

    def test_a_member_that_lacks_a_reference_has_its_default(self):
        usual = self.db.update(lambda tx: tx.create(Article("DN50")))

        @dataclass
        class Hose:
            tag: str
            article: Ref[Article] = usual

        def with_older_hose(index):
            hoses = self.db.update(lambda tx: tx.create_table(Hose, index))
            older = keelson.Document("Hose", {"tag": "1"})
            self.db.write(lambda tx: Table(keelson.Document, hoses.id).create(tx, older))
            self.assertEqual(self.tags(hoses.where(index, usual)), ["1"])
            return hoses

        with_older_hose(KeyIndex({"article": Ref[Article]}, restrict=True))
        hoses = with_older_hose(KeyIndex({"article": Ref[Article]}, unique=True))
        with self.assertRaises(keelson.ConstraintError):
            self.db.write(lambda tx: hoses.create(tx, Hose("2")))

    def test_a_query_whose_keys_would_mix_elements_is_refused(self):
        mixed = KeyIndex({"fittings.tag": str, "fittings.deck": int})
        with self.assertRaises(TypeError):
            Table(Skid, self.table.id).where(mixed, ("1", 2))

    def test_a_key_has_at_most_one_collection_and_no_dict(self):
        for fields in [{"fittings.tag": str, "fittings.deck": int}, {"spares": int}]:
            with self.subTest(fields), self.assertRaises(TypeError):
                self.db.add_index(Table(Skid, self.table.id), KeyIndex(fields))

    def test_a_query_uses_only_an_index_of_its_types(self):
        with self.assertRaises(keelson.NoSuchObjectError):
            self.tags(self.table.where(KeyIndex({"tag": int}), 1))
        with self.assertRaises(keelson.NoSuchObjectError):
            self.tags(self.table.range(KeyIndex({"tag": time}), time(12)))

    def test_an_index_with_another_default_answers_no_query(self):
        @keelson.stored_as("Fitting")
        @dataclass
        class Newer:
            tag: str
            system: str = "FUEL"
            deck: int = 1

        self.db.add_index(self.table, BY_SYSTEM)
        older, table = Document("Fitting", {"tag": "1"}), Table(Newer, self.table.id)
        self.db.write(lambda tx: Table(Document, table.id).create(tx, older))
        self.assertRaises(keelson.NoSuchObjectError, self.tags, table.where(BY_SYSTEM, ("FUEL", 0)))
        self.db.add_index(table, BY_SYSTEM)
        self.assertEqual(self.tags(table.where(BY_SYSTEM, ("FUEL", 1))), ["1"])
        self.assertEqual(self.tags(self.table.where(BY_SYSTEM, ("FUEL", 0))), ["1"])

    def test_a_query_gives_the_same_however_it_is_consumed(self):
        refs = self.store(*(Fitting(f"{n:04}") for n in range(5000)))

        def partly_listed(found):
            return [next(found) for _ in range(20)] + list(found)

        for consume in list, partly_listed, lambda found: [ref for ref in found]:  # noqa: C416
            with keelson.connect(", ".join(ADDRESSES)) as db:
                for _ in "first", "later":
                    self.assertEqual(
                        db.read(lambda v, c=consume: c(v.query(self.table.range(BY_TAG)))), refs
                    )

    def test_the_first_query_of_an_index_ignores_later_writes_and_is_read_with_its_body(self):
        refs = self.store(Fitting("a"))

        def query_and_add(tx):
            found = tx.query(self.table.range(BY_TAG))
            self.table.create(tx, Fitting("b"))
            return found

        self.assertEqual(list(self.db.update(query_and_add)), refs)

    def test_a_refused_batch_commits_none_of_its_objects(self):
        def body(tx):
            values = [Document("Fitting", {"tag": "1"}), Document("", {})]
            with contextlib.suppress(ValueError):
                tx.create_all(Document, values, self.table)

        self.assertRaisesRegex(ValueError, "needs a name", self.db.write, body)
        self.assertEqual(self.tags(self.table.all()), [])

    def test_a_followed_query_tells_what_comes_changes_and_leaves(self):
        inside, outside = Box(1, 1, 2, 2), Box(20, 20, 21, 21)
        one, two = self.store(Fitting("1", box=inside), Fitting("2", box=outside))
        with self.other.follow(self.table.intersecting(BY_BOX, Box(0, 0, 9, 9))) as watch:
            self.assertEqual([change.ref for change in watch.changes(0)], [one])
            moved = {one: Fitting("1", box=outside), two: Fitting("2", box=inside)}
            self.db.write(lambda tx: list(itertools.starmap(tx.put, moved.items())))
            told = {change.ref: change.value for change in watch.changes()}
            self.assertEqual(told, {one: None, two: moved[two]})
            commit = self.db.write(lambda tx: tx.put(two, Fitting("3", box=inside)))
            self.assertEqual([(c.value.tag, c.commit) for c in watch.changes()], [("3", commit)])
            self.db.drop_index(self.table, BY_BOX)
            self.assertRaises(keelson.NoSuchObjectError, watch.changes)

    def test_a_key_is_the_same_however_its_writer_spelled_it(self):
        java("store survey")
        table = self.db.read(lambda view: view.root(Root("surveys", Table[Survey])))
        (ref,) = self.db.read(lambda view: list(view.query(table.all())))
        depth = self.db.read(lambda view: view.get(ref).depth)
        for field, kind, key, spelling in [
            ("at", LocalDateTime, datetime(2027, 1, 8, 6), "2027-01-08T06:00:00.000"),
            ("shift", time, time(6), "06:00:00.0000000"),
            ("uuid", UUID, UUID(int=0xAB), str(UUID(int=0xAB)).upper()),
            ("depth", float, depth, depth),
        ]:
            index, twin = KeyIndex({field: kind}), Document("Survey", {field: spelling})
            with self.subTest(field):
                self.assertEqual(self.db.read(partial(table.find, index=index, key=key)), ref)
                with self.assertRaises(keelson.ConstraintError):
                    self.db.write(partial(Table(Document, table.id).create, value=twin))

    def test_a_baseline_and_a_commit_are_read_as_they_were(self):
        (ref,) = self.store(Fitting("old"))
        commit = int(java("keep baseline"))
        self.db.write(lambda tx: tx.put(ref, Fitting("new")))
        self.assertEqual(self.other.baselines(), {"godkjent på dekk": commit})
        for at, tag in [(None, "new"), ("godkjent på dekk", "old"), (commit, "old"), (None, "new")]:
            self.assertEqual(self.tags(self.table.where(BY_TAG, tag), at), [tag])
        with self.assertRaisesRegex(ValueError, "godkjent"):
            self.tags(self.table.all(), "godkjent")
