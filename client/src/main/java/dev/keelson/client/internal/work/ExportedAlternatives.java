package dev.keelson.client.internal.work;

import dev.keelson.client.View;
import dev.keelson.client.internal.work.Alternatives.Directory;
import dev.keelson.client.internal.work.Alternatives.Named;
import dev.keelson.protocol.Codec;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Output;
import java.util.List;
import java.util.Set;

/** The directory of alternatives as an export carries it. Only its names mean anything there. */
public final class ExportedAlternatives {
  private static final Codec<Directory> DIRECTORY = Codec.of(Directory.class);

  private ExportedAlternatives() {}

  /** A stored directory without the entries that merged and dropped alternatives have left. */
  public static byte[] withoutEnded(View view, long id, byte[] stored) {
    if (namesIn(stored).isEmpty()) {
      return stored;
    }
    Directory directory = DIRECTORY.decode(WorkFormat.skip(stored));
    Set<Long> heads = Alternatives.namesByHead(id, stored).keySet();
    List<Named> live =
        directory.entries().stream()
            .filter(entry -> !heads.contains(entry.head()) || view.get(entry.head()) != null)
            .toList();
    Output out = WorkFormat.begin();
    DIRECTORY.write(new Directory(directory.ownId(), live), out);
    return out.toArray();
  }

  /** The names that these bytes list, or none if they are no directory. */
  public static List<String> namesIn(byte[] stored) {
    try {
      return DIRECTORY.decode(WorkFormat.skip(stored)).entries().stream().map(Named::name).toList();
    } catch (MalformedException e) {
      return List.of();
    }
  }
}
