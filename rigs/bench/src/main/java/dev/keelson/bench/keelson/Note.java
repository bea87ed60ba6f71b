package dev.keelson.bench.keelson;

import dev.keelson.client.Database;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;

/** Numbers that a loader keeps in the database, under a root. */
record Note(String root, long[] words) {
  static Optional<Note> find(Database database, String root) {
    return database
        .read(
            view ->
                Optional.ofNullable(view.roots().get(root))
                    .map(id -> Objects.requireNonNull(view.get(id))))
        .map(
            bytes -> {
              long[] words = new long[bytes.length / Long.BYTES];
              ByteBuffer.wrap(bytes).asLongBuffer().get(words);
              return new Note(root, words);
            });
  }

  boolean isSaved(Database database) {
    return find(database, root).filter(saved -> Arrays.equals(saved.words, words)).isPresent();
  }

  void save(Database database) {
    ByteBuffer bytes = ByteBuffer.allocate(words.length * Long.BYTES);
    bytes.asLongBuffer().put(words);
    database.write(tx -> tx.setRoot(root, tx.create(bytes.array())));
  }
}
