package dev.keelson.objects;

import dev.keelson.client.internal.table.Copier;
import dev.keelson.objects.internal.codec.RecordBinding;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a {@linkplain Keelson#copy copy} has in common with its original, such as a catalogue. */
public final class Shared {
  /** All that the original leads to is copied. */
  public static final Shared NOTHING = new Shared(Set.of(), Set.of());

  final Copier.Shared stored;

  private Shared(Set<Long> ids, Set<String> types) {
    stored = new Copier.Shared(ids, types);
  }

  /** These objects. A table stands for its members too. The copy goes no further through them. */
  public static Shared of(Handle... objects) {
    return new Shared(Stream.of(objects).map(Handle::id).collect(Collectors.toSet()), Set.of());
  }

  /** These, and also all objects of a type. */
  public Shared and(Class<?> type) {
    return new Shared(
        stored.ids(),
        Stream.concat(
                stored.types().stream(),
                Binder.SCHEMAS.bindingOf(type).members().stream().map(RecordBinding::name))
            .collect(Collectors.toSet()));
  }
}
