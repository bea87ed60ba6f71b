package dev.keelson.client.internal.undo;

import dev.keelson.client.View;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.Tree;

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
  }

  /** The id of an index, a sum or a table, which leads to itself while that exists. */
  record Structure(long id) implements Link {
    @Override
    public long targetIn(View view) {
      return view.get(id) == null ? 0 : id;
    }
  }
}
