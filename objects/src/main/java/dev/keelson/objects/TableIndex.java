package dev.keelson.objects;

import dev.keelson.client.internal.table.IndexSpec;
import org.jspecify.annotations.Nullable;

/**
 * Describes an index that the database maintains for a {@link Table}. Declare it as a constant. It
 * names fields by their stored names, with dots for those of nested records.
 *
 * @param <T> the type of the members
 */
public abstract sealed class TableIndex<T> permits KeyIndex, BoxIndex {
  final IndexSpec spec;

  TableIndex(IndexSpec spec) {
    this.spec = spec;
  }

  @Override
  public final boolean equals(@Nullable Object other) {
    return other instanceof TableIndex<?> index && spec.equals(index.spec);
  }

  @Override
  public final int hashCode() {
    return spec.hashCode();
  }

  @Override
  public final String toString() {
    return spec.toString();
  }
}
