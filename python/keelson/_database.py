"""A connection to a cluster."""

import atexit
import contextlib
import itertools
import math
import os
import threading
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial
from typing import Any, Self, TypeVar

from ._binding import objects_of
from ._codec import Json
from ._copies import Copies, budget_beside
from ._errors import BridgeError
from ._handles import Query, Ref, Table, checked
from ._launch import start_bridge
from ._misfits import FORCED_MEND
from ._pipe import Pipe
from ._run import Exchange, Run
from ._tables import TableIndex
from ._transaction import Transaction, View
from ._values import Document
from ._watch import Watch

T = TypeVar("T")

_PROTOCOL_VERSION = 1
_MEMBERS_A_READ = 4096
_LONGEST_AGE_SECONDS = 1e9


@dataclass(frozen=True)
class Committed:
    commit: int


@dataclass(frozen=True)
class Aborted:
    """It did not commit, and never will."""


@dataclass(frozen=True)
class Unknown:
    """The cluster does not remember it."""


@dataclass(frozen=True)
class LostCommits:
    """A take-over lost the connection's commits after `last_kept`, through `last_lost`."""

    last_kept: int
    last_lost: int


class Database:
    """A connection, whose cache all threads share.

    A body may run more than once, so it should have no effects outside its transaction. What it
    raises aborts it, and reaches the caller only if that run saw every commit made before the call.
    """

    def __init__(self, pipe: Pipe, cache_bytes: int | None = None) -> None:
        self._pipe = pipe
        self._copies = Copies(budget_beside(cache_bytes))
        self._queried: set[object] = set()
        """The indexes that this connection has searched."""
        self._threads_in_bodies: set[int] = set()
        atexit.register(self.close)

    def read(self, body: Callable[[View], T], *, at: str | int | None = None) -> T:
        """Runs a read-only transaction. It never conflicts. A stale first run is repeated.

        With `at`, the name of a baseline or the number of a commit, it reads that past state.
        """
        view = partial(View, copies=self._copies, queried=self._queried, is_past=at is not None)
        return self._transact("read", lambda run: body(view(run)), at=at)[0]

    def read_recent(self, body: Callable[[View], T], *, max_age: float) -> T:
        """Reads a consistent snapshot of at most `max_age` seconds, for a display.

        It has this client's own commits, and is renewed in the background. So it waits for the
        cluster only at first, for objects that are not cached, and once it is too old.
        """
        millis = math.floor(min(max_age, _LONGEST_AGE_SECONDS) * 1000)
        view = partial(View, copies=self._copies, queried=self._queried)
        return self._transact("read", lambda run: body(view(run)), maxAgeMillis=millis)[0]

    def update(self, body: Callable[[Transaction], T]) -> T:
        """Runs a transaction, again after each conflict, until it commits or the timeout passes."""
        return self._transact(
            "update", lambda run: body(Transaction(run, self._copies, self._queried))
        )[0]

    def write(self, body: Callable[[Transaction], object]) -> int:
        """Like `update`, but returns the commit's number, or 0 if it wrote nothing."""
        return self._transact(
            "update", lambda run: body(Transaction(run, self._copies, self._queried))
        )[1]

    def watch(self, refs: Iterable[Ref[T]]) -> Watch[T]:
        """Collects the changes to these objects after this call, also across reconnections."""
        by_id = {checked(ref, Ref).id: ref for ref in refs}
        return Watch(self._pipe, by_id.__getitem__, "watch", {"objects": list(by_id)})

    def follow(self, query: Query[T]) -> Watch[T]:
        """Collects the whole answer, and then the members that come into it, change or leave it."""
        checked(query, Query)
        ref_of = partial(Ref, query._target)
        return Watch(self._pipe, ref_of, "follow", query._arguments)

    def add_index(self, table: Table[Any], index: TableIndex) -> None:
        """Builds an index while others use the table. If it is cut short, call it again.

        Raises `ValueError` if the class's `__post_init__` changes a member's stored key.
        """
        declared = index._declared_for(checked(table, Table).target)
        if table.target is not Document:
            self._check_keys(table, declared)
        self._pipe.call("tableAddIndex", table=table.id, index=declared)

    def add_member_types(self, table: Table[Any]) -> None:
        """Declares a table for its class too. It takes members only as a class that it is for."""
        records = objects_of(checked(table, Table).target).names
        self._pipe.call("tableAddMemberTypes", table=table.id, records=records)

    def drop_index(self, table: Table[Any], index: TableIndex) -> bool:
        """Tells whether the table had it. If it is cut short, call it again."""
        checked(table, Table)
        answer = self._pipe.call("tableDropIndex", table=table.id, index=index._declaration)
        return bool(answer["dropped"])

    def baselines(self) -> dict[str, int]:
        """The commit of each baseline, in the order in which they were named."""
        return dict(self._pipe.call("baselines")["baselines"])

    def resolve(self, transaction: str) -> Committed | Aborted | Unknown:
        """Settles a commit that ended in `InDoubtError`, from this process or another."""
        answer = self._pipe.call("resolve", transaction=transaction)
        if answer["outcome"] == "committed":
            return Committed(answer["commit"])
        return Aborted() if answer["outcome"] == "aborted" else Unknown()

    def await_second_site(self, commit: int) -> None:
        """Waits until a take-over would keep the commit, or raises `CommitLostError`."""
        self._pipe.call("awaitSecondSite", commit=commit)

    def on_lost_commits(self, listener: Callable[[LostCommits], object]) -> None:
        """Tells the listener, on a thread of its own, when a take-over has lost commits of ours.

        It also hears of losses found before this call, and with a cache file of the last run's.
        """

        def listen() -> None:
            with contextlib.suppress(BridgeError):  # The connection has ended.
                for known in itertools.count():
                    answer = self._pipe.call("lostCommits", known=known)
                    loss = LostCommits(answer["lastKept"], answer["lastLost"])
                    threading.Thread(target=listener, args=(loss,), daemon=False).start()

        threading.Thread(target=listen, name="keelson-lost-commits", daemon=True).start()

    def stats(self) -> dict[str, int]:
        """The counters of Java's `ClientStats`, by name."""
        return {name: count for name, count in self._pipe.call("stats").items() if name != "id"}

    def close(self) -> None:
        """Aborts open transactions, saves the cache file if there is one, and disconnects."""
        atexit.unregister(self.close)
        self._pipe.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *error: object) -> None:
        self.close()

    def _check_keys(self, table: Table[Any], index: Json) -> None:
        """Reads the members for an index that is not complete yet, some in each transaction."""

        def read(body: Callable[[View], T]) -> T:
            exchange = Exchange(self._pipe, "read")  # The caller may be in a body.
            return exchange.complete(lambda run: body(View(run, self._copies, self._queried)))[0]

        def unindexed(view: View) -> list[int]:
            is_complete = view._call("tableHas", table=table.id, index=index)["has"]
            return [] if is_complete else [member.id for member in view.query(table.all())]

        members = read(unindexed)
        for start in range(0, len(members), _MEMBERS_A_READ):
            some = members[start : start + _MEMBERS_A_READ]
            if misfit := read(partial(View._first_misfit, table=table, ids=some, index=index)):
                raise ValueError(
                    f"Object {misfit.id} does not fit the index on"
                    f" {', '.join(index['fields'])}: its class's __post_init__ changes the stored"
                    " key, or supplies an absent one. Store that for each member, and call"
                    f" add_index again. {FORCED_MEND} does so, but also discards whatever else"
                    " __post_init__ drops or rounds."
                )

    def _transact(self, kind: str, body: Callable[[Run], T], **options: object) -> tuple[T, int]:
        thread = threading.get_ident()
        if thread in self._threads_in_bodies:
            raise RuntimeError("A body cannot start a transaction. Use the one that it was given.")
        try:
            self._threads_in_bodies.add(thread)
            return Exchange(self._pipe, kind, **options).complete(body)
        finally:
            self._threads_in_bodies.discard(thread)


def connect(
    *addresses: str,
    credentials: str | os.PathLike[str] | None = None,
    name: str | None = None,
    cache_bytes: int | None = None,
    cache_file: str | os.PathLike[str] | None = None,
    timeout: float = 30,
    rehearsal: bool = False,
    area: str | None = None,
) -> Database:
    """Starts a bridge, and connects it to the cluster of these `host:port` nodes.

    An argument may list several with commas, as `KEELSON_CLUSTER` does.
    The options are those of Java's `ClientOptions`, with the timeout in seconds.
    """
    pipe = Pipe(start_bridge())
    try:
        pipe.call(
            "connect",
            version=_PROTOCOL_VERSION,
            addresses=[each.strip() for given in addresses for each in str.split(given, ",")],
            credentials=credentials and os.fspath(credentials),
            name=name,
            cacheBytes=cache_bytes,
            cacheFile=cache_file and os.fspath(cache_file),
            timeoutMillis=round(timeout * 1000),
            rehearsal=rehearsal,
            area=area,
        )
    except BaseException:
        pipe.close()
        raise
    return Database(pipe, cache_bytes)
