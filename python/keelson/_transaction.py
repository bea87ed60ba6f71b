"""What a body reads and writes through."""

import itertools
import threading
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NoReturn, TypeVar, cast

from ._absences import keep_nested_blanks, left_unstored
from ._aliases import shared_fields
from ._binding import codec_of, objects_of
from ._codec import Json, Reading, unescape
from ._copies import Copies, Copy, Held
from ._errors import LimitExceededError, NoSuchObjectError, StaleValueError, WrongTypeError
from ._handles import H, Handle, Index, Query, Ref, RefSet, Root, Sum, Table, checked
from ._misfits import FORCED_MEND, Misfit, changed_by_class, changed_key
from ._records import content
from ._replacement import Original
from ._run import Run
from ._tables import JAVA_KEY_TYPES, TableIndex
from ._values import Document

K = TypeVar("K")
T = TypeVar("T")

_NOT_GIVEN: Any = object()
_BATCH_OBJECTS = 20_000
_NEW_OBJECTS_A_CALL = 1000
_CHECKED_A_CALL = 32
"""Few, since the bridge fetches them all at once, however large they are."""


class View:
    """One consistent snapshot. It ends with its body. What it gave may be kept."""

    def __init__(
        self, run: Run, copies: Copies, queried: set[object], *, is_past: bool = False
    ) -> None:
        self._misleading: dict[int, set[str]] | None = {} if is_past else None
        """Nobody can mend a member of the past. It is given, and these fields are then refused."""
        self._copies = copies
        self._made: Held = {}
        self._queried = queried
        self._call = run.call
        self._before_commit = run.before_commit
        self._index_changes: Counter[int] = Counter()
        self._new_cursors = itertools.count()
        self._free_cursors: list[int] = []

    def get(self, ref: Ref[T]) -> T:
        """The object's value. Raises `NoSuchObjectError` if it was deleted.

        Raises `WrongTypeError` for a table's member whose class changes an indexed field, until
        `modify` has stored that.
        """
        return self.get_all([ref])[0]

    def find(self, ref: Ref[T]) -> T | None:
        """The object's value, or None if it was deleted."""
        return self.find_all([ref])[0]

    def get_all(self, refs: Iterable[Ref[T]]) -> list[T]:
        """Like `get` for each, in one call. What is not cached is fetched in batches."""
        made, check = self._made, self._check_keys
        return [(copy or _missing(ref)).read(ref, made, check) for ref, copy in self._fetch(refs)]

    def find_all(self, refs: Iterable[Ref[T]]) -> list[T | None]:
        """Like `find` for each, in one call."""
        made, check = self._made, self._check_keys
        return [copy.read(ref, made, check) if copy else None for ref, copy in self._fetch(refs)]

    def query(self, query: Query[T]) -> Iterator[Ref[T]]:
        """The members that it finds now. Later writes do not change them.

        They are read in growing batches as they are consumed, which must be inside the body.
        `list`, `sorted` and `get_all` fetch them together, which saves round trips.
        """
        return checked(query, Query)._run(self)

    def root(self, root: Root[H]) -> H:
        """What has this name. Raises `NoSuchObjectError` if nothing has."""
        found = self.find_root(root)
        if found is None:
            raise NoSuchObjectError(f'There is no root named "{root.name}". `roots()` lists them.')
        return found

    def find_root(self, root: Root[H]) -> H | None:
        id = self._call("root", name=checked(root, Root).name)["object"]
        return None if id is None else cast(H, codec_of(root.kind).decode({"$ref": id}, Reading()))

    def roots(self) -> dict[str, Ref[Document]]:
        return {name: Ref(Document, id) for name, id in self._call("roots")["roots"].items()}

    def _changed_keys(self, member: Ref[Any], altered: Json) -> list[str]:
        return list(self._call("tableChangedKeys", object=member.id, **altered)["fields"])

    def _check_keys(self, member: Ref[Any], table: int, altered: Json) -> None:
        paths = self._changed_keys(member, altered)
        if self._misleading is not None:
            self._misleading.setdefault(table, set()).update(paths)
        elif paths:
            raise changed_key(member, paths)

    def _check_queryable(self, table: int, fields: list[str]) -> None:
        if fields and self._misleading and self._misleading.get(table, set()).issuperset(fields):
            raise WrongTypeError(
                f"A class changes a member's key in {', '.join(fields)}, so a query of the past"
                " would miss it. Filter the members that table.all gives instead"
            )

    def _first_misfit(
        self, table: Table[Any], ids: Iterable[int], index: Json = None
    ) -> Misfit | None:
        """One whose keys the table's class changes: in this index, or else in any that it has."""
        if table.target is Document:
            return None
        for ref, copy in self._fetch((Ref(table.target, id) for id in ids), _CHECKED_A_CALL):
            if copy and (read := changed_by_class(ref, copy.stored)):
                arguments = {"table": table.id, "object": ref.id, "index": index, **read}
                if paths := self._call("tableChangedKeys", **arguments)["fields"]:
                    return Misfit(ref.id, copy.stored["value"], read, paths)
        return None

    def _take_cursor(self) -> int:
        try:
            return self._free_cursors.pop()
        except IndexError:
            return next(self._new_cursors)

    def _fetch(
        self, refs: Iterable[Ref[T]], batch: int = _BATCH_OBJECTS
    ) -> Iterator[tuple[Ref[T], Copy | None]]:
        """Holds one answer of the bridge at a time, which stops at a few megabytes."""
        refs = [checked(ref, Ref) for ref in list(refs)]  # So a query is read at once.
        done = 0
        while done < len(refs):
            some = refs[done : done + batch]
            ids = [ref.id for ref in some]
            held = list(map(self._copies.get, ids))
            answer = self._call("get", objects=ids, stamps=[c.stamp if c else 0 for c in held])
            for ref, copy, stored in zip(some, held, answer["objects"], strict=False):
                yield ref, copy if stored is True else stored and self._copies.add(ref.id, stored)
            done += len(answer["objects"])


def _missing(ref: Ref[Any]) -> NoReturn:
    raise NoSuchObjectError(
        f"Object {ref.id} does not exist. Use find where a reference may outlive its object."
    )


def _joining(table: Table[Any] | None) -> dict[str, Json]:
    """The arguments that name a new member's table, and the records that the program expects."""
    if table is None:
        return {}
    records = objects_of(checked(table, Table).target).names
    return {"table": table.id, "records": records, **_precision(table.target)}


def _precision(target: type) -> dict[str, Json]:
    """A class shows times to the microsecond, and a `Document` shows their text."""
    return {} if target is Document else {"microseconds": True}


def _as_new(target: type[T], value: T) -> tuple[str, Json]:
    name, fields = objects_of(target).write_object(value)
    keep_nested_blanks(fields)
    return name, fields


class Transaction(View):
    """A view that can also write. It sees its own writes. Others see all of them or none."""

    def __init__(self, run: Run, copies: Copies, queried: set[object]) -> None:
        super().__init__(run, copies, queried)
        self._writing = threading.RLock()
        """Makes one step of a write's checks and its calls, among the threads of a body."""
        self._writes: Counter[int] = Counter()
        """How often each object's value has been replaced."""

    def create(self, value: T, near: Handle | None = None) -> Ref[T]:
        """Stores a new object, on the page of `near` if there is room."""
        return self._create(type(value), value, near, None)

    def create_all(
        self, target: type[T], values: Iterable[T], table: Table[T] | None = None
    ) -> list[Ref[T]]:
        """Stores new objects, or members of a table, in few calls. A refusal aborts all."""
        written = [_as_new(target, value) for value in values]
        new = [{"type": name, "value": fields} for name, fields in written]
        joining = _joining(table)
        ids: list[int] = []
        while batch := new[len(ids) : len(ids) + _NEW_OBJECTS_A_CALL]:
            try:
                ids += self._call("createAll", values=batch, **joining)["objects"]
            except (LimitExceededError, ValueError):
                self._call("cancel")  # A line that cannot be read never reaches its transaction.
                raise
        return [self._created(target, id, it) for id, (_, it) in zip(ids, written, strict=True)]

    def put(self, ref: Ref[T], value: T, to: T = _NOT_GIVEN, *, force: bool = False) -> None:
        """Replaces an object's value, which counts as reading it.

        Raises `WrongTypeError` if the class does not read the stored object whole. With `force`,
        whatever the value does not hold is discarded instead.

        `put(ref, value, to)` is for a value that was read earlier. It writes only the fields in
        which `to` differs from it, and raises `StaleValueError` if one of those has changed since.
        """
        if to is not _NOT_GIVEN and force:
            raise ValueError("A put takes `to` or `force`, and not both")
        with self._writing:
            if to is _NOT_GIVEN:
                self._put_whole(checked(ref, Ref), value, force)
            else:
                self._put_fields(checked(ref, Ref), value, to)
            self._writes[ref.id] += 1

    def _put_whole(self, ref: Ref[T], value: T, force: bool) -> None:
        name, fields = objects_of(ref.target).write_object(value)
        as_read = None if force else self._as_read(ref, fields)
        how = {"asRead": as_read, "force": force, **_precision(ref.target)}
        self._call("put", object=ref.id, type=name, value=fields, **how)
        self._made[ref.id] = {ref.target: left_unstored(fields)}

    def _put_fields(self, ref: Ref[T], value: T, to: T) -> None:
        objects = objects_of(ref.target)
        (kind, before), (name, after) = objects.write_object(value), objects.write_object(to)
        if kind != name:
            raise WrongTypeError(f"Cannot change object {ref.id}: a {kind} cannot become a {name}")
        self._check_not_changed_in_place(ref, value, to)
        stored = self._copy_of(ref).stored
        as_read = self._as_read(ref, after, before)
        how = {"asRead": as_read, "from": before, **_precision(ref.target)}
        self._call("put", object=ref.id, type=name, value=after, **how)
        if self._copy_of(ref).stored == stored:
            return  # The check is a put, and would write what has not changed.
        try:
            self._check_combination(ref)
        except Exception:
            self._call("put", object=ref.id, type=name, value=stored["value"], force=True)
            raise

    def _check_combination(self, ref: Ref[Any]) -> None:
        """Refuses fields of two writers that the class does not take together, or changes."""
        stored = self._copy_of(ref).stored
        name, fields = stored["type"], stored["value"]
        as_read = Original(ref, stored, self._made.get(ref.id, {}).get(ref.target, {})).as_read()
        try:
            self._call("put", object=ref.id, type=name, value=fields, asRead=as_read)
        except WrongTypeError as error:
            raise WrongTypeError(
                f"Cannot change object {ref.id}: its class changes the combination of your fields"
                " and the stored ones. Read it again, and repeat your change"
            ) from error

    def _check_not_changed_in_place(self, ref: Ref[T], value: T, to: T) -> None:
        if not (shared := shared_fields(value, to)):
            return
        encode = objects_of(ref.target).encode_object
        (kind, before), (name, present) = encode(value), encode(self._get_to_replace(ref))
        if kind != name:
            return  # The put refuses that.
        changed = [unescape(k) for k in shared if content(present.get(k)) != content(before[k])]
        if changed:
            raise StaleValueError(
                f"Cannot change object {ref.id}: the old and the new value share {changed}, "
                "which somebody has changed since, perhaps this program in place. "
                "Make the new value from copy.deepcopy(old).",
                changed,
            )

    def modify(self, ref: Ref[T], change: Callable[[T], T], *, force: bool = False) -> T:
        """Replaces an object's value by a function of it, and returns the new value. See `put`.

        Raises `RuntimeError` if the function itself, or another thread of this transaction, writes
        the object meanwhile.
        """
        with self._writing:
            old, writes = self._get_to_replace(ref), self._writes[ref.id]
        value = change(old)  # Without the lock, since it may wait for threads that write.
        with self._writing:
            if self._writes[ref.id] != writes:
                raise RuntimeError(
                    f"This transaction wrote object {ref.id} while a modify of it ran, whose value"
                    " would replace that. Leave the object to one thread, and one call at a time."
                )
            self.put(ref, value, force=force)
        return value

    def delete(self, ref: Ref[Any], *, force: bool = False) -> None:
        """Deletes an object, under the same rule as `put`. References to it stay."""
        with self._writing:
            as_read = None if force else self._as_read(ref, None)
            self._call("delete", object=checked(ref, Ref).id, asRead=as_read, force=force)

    def create_index(self, key: type[K], target: type[T]) -> Index[K, T]:
        """Makes an empty index. Java sees `int` keys as `Long`, and `float` keys as `Double`."""
        if key not in JAVA_KEY_TYPES:
            raise TypeError(f"{key} cannot be a key. Use str, a number, UUID, a date or a time")
        objects_of(target)
        answer = self._call("indexCreate", keyType=JAVA_KEY_TYPES[key])
        return Index(codec_of(key), target, answer["object"])

    def create_table(self, target: type[T], *indexes: TableIndex) -> Table[T]:
        """Makes an empty table with these indexes. Keep it in a field or a root."""
        records = objects_of(target).names
        declared = [index._declared_for(target) for index in indexes]
        return Table(target, self._call("tableCreate", indexes=declared, records=records)["object"])

    def create_set(self, target: type[T]) -> RefSet[T]:
        objects_of(target)
        return RefSet(target, self._call("setCreate")["object"])

    def create_sum(self) -> Sum:
        return Sum(self._call("sumCreate")["object"])

    def set_root(self, root: Root[H], target: H) -> None:
        """Gives a name to an object, in place of whatever had that name."""
        name = checked(root, Root).name
        self._call("rootPut", name=name, object=codec_of(root.kind).encode(target)["$ref"])

    def remove_root(self, root: Root[Any]) -> None:
        self._call("rootRemove", name=checked(root, Root).name)

    def set_message(self, message: str) -> None:
        """Says why, in up to 1,000 characters, for the history."""
        self._call("message", text=message)

    def _create(
        self, target: type[T], value: T, near: Handle | None, table: Table[T] | None
    ) -> Ref[T]:
        name, fields = _as_new(target, value)
        near_id = None if near is None else checked(near, Handle).id
        answer = self._call("create", type=name, value=fields, near=near_id, **_joining(table))
        return self._created(target, answer["object"], fields)

    def _created(self, target: type[T], id: int, fields: Json) -> Ref[T]:
        if made := left_unstored(fields):
            self._made[id] = {target: made}
        return Ref(target, id)

    def _add_member(self, table: Table[T], member: Ref[T]) -> None:
        self._get_to_replace(member)  # Refuses an object of another type.
        misfit = self._first_misfit(table, [member.id])
        if misfit and not self._is_read_whole(member):
            misfit = None  # The keys may differ just because this class lacks their fields.
        if misfit and not misfit.differs_only_in_keys():
            raise WrongTypeError(
                f"Cannot add object {member.id}: __post_init__ changes its key in"
                f" {', '.join(misfit.paths)}, and other stored fields too. To store all of that,"
                f" and discard what was stored there, first call {FORCED_MEND}"
            )
        self._call("tableAdd", member=member.id, **_joining(table))
        if misfit:
            self._call("put", object=member.id, force=True, **misfit.read)

    def _copy_of(self, ref: Ref[Any]) -> Copy:
        ((_, copy),) = self._fetch([ref])
        return copy or _missing(ref)

    def _get_to_replace(self, ref: Ref[T]) -> T:
        """Like `get`, for a write that will store any key that the class changes."""
        return cast(T, self._copy_of(ref).read(ref, self._made))

    def _is_read_whole(self, ref: Ref[Any]) -> bool:
        try:
            self._as_read(ref, None)
        except WrongTypeError:
            return False
        return True

    def _as_read(
        self, ref: Ref[Any], successor: dict[str, Json] | None, start: dict[str, Json] | None = None
    ) -> Json:
        """The stored object as its class gives it back. The bridge compares the two.

        It also fits the fields that are to replace the object, if there are any, to what is stored.
        If it is given those that they were made from, it fits these too.
        """
        copy = self._copy_of(ref)
        stored = copy.stored
        try:
            if "value" not in stored:
                raise WrongTypeError(stored["why"])
            original = Original(ref, stored, self._made.get(ref.id, {}).get(ref.target, {}))
            if successor is not None and start is not None:
                original.fit_change(start, successor)
            elif successor is not None:
                original.fit(successor)
            if altered := copy.altered(ref):
                paths = self._changed_keys(ref, altered)
                if paths and Misfit(ref.id, stored["value"], altered, paths).differs_only_in_keys():
                    return stored["value"]  # Its class loses nothing but the keys that it mends.
            return original.as_read()
        except WrongTypeError as error:
            raise WrongTypeError(f"Cannot change object {ref.id}: {error}") from None
