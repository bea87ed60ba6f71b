package dev.keelson.client.internal.undo;

import dev.keelson.client.View;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.index.Tree;
import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A place that leads to an object: a root, or a key of an index or a set. */
public sealed interface Link {
  /** The id of that object, or 0. */
  long targetIn(View view);

  record Root(String name) implements Link {
    @Override
    public long targetIn(View view) {
      return view.root(name).orElse(0);
    }
  }

  record Key(IndexId index, Object key) implements Link {
    @Override
    public long targetIn(View view) {
      return view.get(index.root()) == null ? 0 : new Tree(view, index).get(key);
    }

    /** As the index compares keys, for which 1.5 is 1.50. */
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key its && index.equals(its.index) && Node.compare(key, its.key) == 0;
    }

    @Override
    public int hashCode() {
      return Objects.hash(
          index, key instanceof BigDecimal number ? number.stripTrailingZeros() : key);
    }
  }

  /** The id of an index, a sum or a table, which leads to itself while that exists. */
  record Structure(long id) implements Link {
    @Override
    public long targetIn(View view) {
      return view.get(id) == null ? 0 : id;
    }
  }
}
