package dev.keelson.cli.backup;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Tag;
import java.util.List;

/**
 * A part of a backup file. The file is {@link #MAGIC}, four bytes of {@link #FORMAT}, one {@link
 * Header}, one {@link Revocations}, any number of {@link Batch} sections and one {@link End}. Each
 * section is its length, the CRC-32C of its bytes, and those bytes. Numbers outside sections are
 * big-endian.
 */
public sealed interface Section {
  String MAGIC = "Keelson backup\n";
  int FORMAT = 2;

  /** The first release's format, which lacks the revocations. */
  int RELEASED_FORMAT = 1;

  Codec<Section> CODEC = Codec.of(Section.class);

  /**
   * Says which picture of which database follows.
   *
   * @param nextPages by shard, the first page that was never handed out. A restore keeps these, so
   *     that a reference to a deleted object never comes to name a new one.
   */
  @Tag(1)
  record Header(long database, long commitNumber, long takenAtMillis, List<Long> nextPages)
      implements Section {}

  /** The names whose certificates the database had shut out. */
  @Tag(4)
  record Revocations(List<String> names) implements Section {}

  /** Objects, whose ids ascend through the whole file. */
  @Tag(2)
  record Batch(List<Item> items) implements Section {}

  /** Ends the file with the roots, and with totals that show a missing section. */
  @Tag(3)
  record End(long objects, long bytes, List<Root> roots) implements Section {}

  record Item(long id, byte[] value) {}

  record Root(String name, long id) {}
}
