"""Random edits of nested records, which may lack their grade and may have an undeclared coat.

The oracle follows each record through the edit, and knows the exact result.
"""

import random
import unittest
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from keelson import Document, Ref, UnknownFields, WrongTypeError

from .cluster import connection

SEEDS = 1000


@dataclass(frozen=True)
class Flange:
    bolts: int
    grade: int = 0
    rest: UnknownFields = field(default_factory=UnknownFields)


@dataclass(frozen=True)
class Spool:
    version: int
    inlet: Flange
    named: dict[str, Flange]
    spares: tuple[Flange, ...]


class Edited(NamedTuple):
    record: Flange
    meant: dict
    source: int | None
    """The place of the stored record whose `UnknownFields` it passes on."""


def laid_out(version, flanges):
    inlet, named, *spares = flanges
    return {"version": version, "inlet": inlet, "named": {"a": named}, "spares": tuple(spares)}


def random_flange(draw):
    fields = {"grade": draw.choice((None, None, 0, 3)), "coat": draw.choice((None, None, 1, 2))}
    return {"bolts": draw.choice((4, 5))} | {k: v for k, v in fields.items() if v is not None}


def without_rest(bolts, grade):
    return Edited(Flange(bolts, grade), {"bolts": bolts, "grade": grade}, None)


def edit(read, stored, draw):
    flanges = read.inlet, read.named["a"], *read.spares
    edited = list(map(Edited, flanges, stored, range(len(stored))))
    for _ in range(draw.randrange(5)):
        at, other = draw.randrange(len(edited)), draw.randrange(len(edited))
        record, meant, source = edited[at]
        bolts = record.bolts + 1
        match draw.randrange(6):
            case 0:
                edited[at], edited[other] = edited[other], edited[at]
            case 1:
                edited[at] = Edited(replace(record, bolts=bolts), meant | {"bolts": bolts}, source)
            case 2:
                edited.append(edited[at])
            case 3 if len(edited) > 2:
                del edited[at]
            case 4:
                edited.insert(at, without_rest(4, 0))
            case _:
                edited[at] = without_rest(bolts, record.grade)
    return edited


class RandomPutsTest(unittest.TestCase):
    def test_a_put_stores_exactly_what_was_passed_on_or_is_refused(self):
        self.run_all(is_stale=False)

    def test_so_does_one_of_a_value_from_an_earlier_version(self):
        self.run_all(is_stale=True)

    def run_all(self, is_stale):
        refused = connection("ann").update(
            lambda tx: sum(self.is_refused(tx, seed, is_stale) for seed in range(SEEDS))
        )
        self.assertTrue(SEEDS / 20 < refused < SEEDS / 2, refused)

    def is_refused(self, tx, seed, is_stale):
        draw = random.Random(seed)
        before = [random_flange(draw) for _ in range(draw.randrange(2, 6))]
        document = Ref(Document, tx.create(Document("Spool", laid_out(0, before))).id)
        ref = Ref(Spool, document.id)
        after = edit(tx.get(ref), before, draw)
        if is_stale:
            tx.put(document, Document("Spool", laid_out(1, before)))
        story = f"seed {seed}: {before} became {after}"

        coated = {at for at, old in enumerate(before) if "coat" in old}
        passed_on = [it for it in after if it.source is not None]
        in_place = {at for at, it in enumerate(after) if it.source == at}
        unchanged = {it.source for it in passed_on if it.meant == before[it.source]}
        has_outsider = any(
            "coat" not in it.meant if is_stale else it.source is None for it in after
        )
        try:
            tx.put(ref, Spool(**laid_out(0, [it.record for it in after])))
        except WrongTypeError:
            # Of an earlier version, records that move beside others that change may be refused too.
            may_move = not is_stale or all(it.meant == before[it.source] for it in passed_on)
            self.assertTrue(has_outsider, story)
            self.assertFalse(coated <= (in_place | unchanged if may_move else in_place), story)
            self.assertEqual(tx.get(document).fields, laid_out(int(is_stale), before), story)
            return True
        self.assertEqual(tx.get(document).fields, laid_out(0, [it.meant for it in after]), story)
        if has_outsider and is_stale:  # Equal coats may stand for each other, but not for two.
            self.assertLessEqual(coated, {it.source for it in passed_on}, story)
        elif has_outsider:
            self.assertLessEqual(coated, in_place | unchanged, story)
        return False
