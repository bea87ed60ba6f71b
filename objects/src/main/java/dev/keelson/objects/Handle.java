package dev.keelson.objects;

/** Something that points at a stored object, and so can be a field, a root or locked. */
public sealed interface Handle permits Ref, Index, RefSet, Sum, Table {
  /** The object's id, which never changes and is never used again. */
  long id();
}
