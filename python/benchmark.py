"""Times transactions through the bridge: `python3 benchmark.py HOST:PORT [CREDENTIALS]`."""

import statistics
import sys
import time
from dataclasses import dataclass, replace
from datetime import UTC, datetime

import keelson
from keelson import Document, Ref


@dataclass(frozen=True)
class Point:
    x: float
    y: float
    z: float


@dataclass(frozen=True)
class Part:
    tag: str
    system: str
    bore: int
    weight: float
    approved: bool
    origin: Ref[Point]


@dataclass(frozen=True)
class Spool:
    part: Part
    changed: datetime
    route: tuple[Point, ...]
    notes: tuple[str, ...]


@dataclass
class MutablePart:
    tag: str
    system: str
    bore: int
    weight: float
    approved: bool
    origin: Ref[Point]


def report(name, work, is_right):
    millis = []
    for _ in range(200):
        began = time.perf_counter()
        result = work()
        millis.append((time.perf_counter() - began) * 1000)
        assert is_right(result), name
    cuts = statistics.quantiles(millis[100:], n=100)
    print(f"{name:32} first {millis[0]:6.1f} ms, median {cuts[49]:5.1f} ms, p99 {cuts[98]:5.1f} ms")


def time_reads(db, name, values):
    refs = db.update(lambda tx: [tx.create(value) for value in values])
    untyped = [Ref(Document, ref.id) for ref in refs]
    report(name, lambda: db.read(lambda view: view.get_all(refs)), values.__eq__)
    report(
        "  as documents",
        lambda: db.read(lambda view: view.get_all(untyped)),
        lambda documents: len(documents) == len(values),
    )


def main(address, credentials=None):
    with keelson.connect(address, credentials=credentials) as db:
        origin = db.update(lambda tx: tx.create(Point(0, 0, 0)))
        parts = [Part(f"P-{i}", "BALLAST", i, i / 7, i % 2 == 0, origin) for i in range(1000)]
        route = tuple(Point(i / 3, i / 7, i / 9) for i in range(3))
        notes = tuple(f"note {i}" for i in range(8))
        spools = [Spool(part, datetime.now(UTC), route, notes) for part in parts]
        time_reads(db, "1 part", parts[:1])
        time_reads(db, "1,000 parts of 6 fields", parts)
        time_reads(db, "1,000 parts, not frozen", [MutablePart(**vars(p)) for p in parts])
        time_reads(db, "1,000 spools of 24 values", spools)
        report(
            "1 update",
            lambda: db.write(lambda tx: tx.modify(origin, lambda old: replace(old, x=old.x + 1))),
            bool,
        )


if __name__ == "__main__":
    main(*sys.argv[1:])
