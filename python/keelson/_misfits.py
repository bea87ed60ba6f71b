"""Members of tables whose stored keys are not those that their class gives the program."""

from typing import Any, NamedTuple

from ._codec import Json, marked, unescape
from ._handles import Ref
from ._records import Fields, content
from ._replacement import Original

FORCED_PUT = "tx.put(member, tx.get(member), force=True)"


def changed_by_class(ref: Ref[Any], stored: Json) -> Json:
    """An object's type and value as its constructors leave it, or None if that is stored."""
    try:
        value = Original(ref, stored, {}, in_part=True).as_constructed()
    except Exception:  # The class cannot read it, so the program never sees it with any key.
        return None
    return None if value == stored["value"] else {"type": stored["type"], "value": value}


class Misfit(NamedTuple):
    id: int
    stored: Json
    """Its fields."""
    read: Json
    """See `changed_by_class`."""
    paths: list[str]
    """The fields of the indexes in which its keys differ."""

    def differs_only_in_keys(self) -> bool:
        return self._is_same_beside_keys(self.stored, self.read["value"], ())

    def _is_same_beside_keys(self, stored: Json, read: Json, path: tuple[str, ...]) -> bool:
        if ".".join(path) in self.paths or content(stored) == content(read):
            return True
        if isinstance(read, Fields) and isinstance(stored, dict) and not marked(stored)[0]:
            return stored.keys() <= read.keys() and all(
                self._is_same_beside_keys(stored.get(key), part, (*path, unescape(key)))
                for key, part in read.items()
            )
        return (
            isinstance(stored, list)
            and isinstance(read, list)
            and len(stored) == len(read)
            and all(self._is_same_beside_keys(*two, path) for two in zip(stored, read, strict=True))
        )
