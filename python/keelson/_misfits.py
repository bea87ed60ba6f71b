"""Members of tables whose stored keys are not those that their class gives the program."""

import json
from typing import Any, NamedTuple

from ._binding import objects_of
from ._codec import Json, marked, unescape
from ._errors import WrongTypeError
from ._handles import Ref
from ._records import content
from ._replacement import Original

MEND = "tx.modify(member, lambda same: same)"
FORCED_MEND = "tx.modify(member, lambda same: same, force=True)"


def changed_key(member: Ref[Any], paths: list[str]) -> WrongTypeError:
    return WrongTypeError(
        f"Cannot read object {member.id}: its class changes its key in {', '.join(paths)},"
        f" so a query by the key that you would see misses it. Store that key with {MEND}"
    )


def changed_by_class(ref: Ref[Any], stored: Json) -> Json:
    """An object's type and value as its constructors leave it, or None if that is stored."""
    try:
        value = Original(ref, stored, {}, in_part=True).as_constructed()
    except Exception:  # The class cannot read it, so the program never sees it with any key.
        return None
    value = json.loads(json.dumps(value))  # Without the contents that its records remember.
    is_same = content(value) == content(stored["value"])
    return None if is_same else {"type": stored["type"], "value": value}


def is_as_stored(ref: Ref[Any], stored: Json, value: object) -> bool:
    """A quick test that a value which was read is what is stored. Most are."""
    try:
        return bool(objects_of(ref.target).encode_object(value)[1] == stored["value"])
    except Exception:  # `changed_by_class` takes a closer look.
        return False


class Misfit(NamedTuple):
    id: int
    stored: Json
    """Its fields."""
    read: Json
    """See `changed_by_class`."""
    paths: list[str]
    """The fields of the indexes in which its keys differ."""

    def differs_only_in_keys(self) -> bool:
        stored, read = (self._without_keys(it, ()) for it in (self.stored, self.read["value"]))
        return content(stored) == content(read)

    def _without_keys(self, value: Json, path: tuple[str, ...]) -> Json:
        mark, inner = marked(value)
        if mark == "$set":
            return {mark: self._without_keys(inner, path)}
        if isinstance(value, list):
            return [self._without_keys(each, path) for each in value]
        if mark or not isinstance(value, dict):
            return value
        return {
            key: self._without_keys(part, below)
            for key, part in value.items()
            if ".".join(below := (*path, unescape(key))) not in self.paths
        }
