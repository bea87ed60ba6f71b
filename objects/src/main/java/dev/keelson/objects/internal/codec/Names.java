package dev.keelson.objects.internal.codec;

import dev.keelson.objects.internal.cbor.Cbor;
import dev.keelson.objects.internal.cbor.CborInput;
import dev.keelson.objects.internal.cbor.Literal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds things by a stored name, mostly without making a string of it. */
final class Names<T> {
  /** Among more than this many, a string and its hash are quicker than trying each. */
  private static final int FEW = 24;

  private final Map<String, T> byName;
  private final Literal[] literals;
  private final List<T> things;

  Names(Map<String, T> byName) {
    this.byName = byName;
    literals = byName.keySet().stream().map(Literal::of).toArray(Literal[]::new);
    things = List.copyOf(byName.values());
  }

  /** Reads a name, and returns what has it. */
  @Nullable T read(CborInput in) {
    if (!in.is(Cbor.TEXT)) {
      throw new CborInput.Irregular();
    } else if (literals.length > FEW || !in.isShortText()) {
      return byName.get(in.text());
    }
    for (int i = 0; i < literals.length; i++) {
      if (in.take(literals[i])) {
        return things.get(i);
      }
    }
    in.skip();
    return null;
  }
}
