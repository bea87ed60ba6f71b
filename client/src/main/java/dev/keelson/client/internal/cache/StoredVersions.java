package dev.keelson.client.internal.cache;

import dev.keelson.client.View;

/** Every view is one. The library's own checks go by single stored objects, such as index nodes. */
public interface StoredVersions {
  /** Like {@link View#version}, but it leaves out a structure's parts, and never needs a value. */
  long storedVersion(long id);

  static long of(View view, long id) {
    return ((StoredVersions) view).storedVersion(id);
  }
}
