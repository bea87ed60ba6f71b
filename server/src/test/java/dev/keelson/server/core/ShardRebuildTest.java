package dev.keelson.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.server.history.files.HistoryFile;
import dev.keelson.server.history.files.HistoryFileWriter;
import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.StoredObjects;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A store that has lost some pages whole, beside a history file of their objects. */
class ShardRebuildTest {
  private static final int PAGES = 64;
  private static final long FROM_ID = Ids.of(Ids.pageOf(1, PAGES), 0);
  private static final long TO_ID = FROM_ID + (long) PAGES * Ids.SLOTS;

  /** A whole page, and one object far behind it. Each fills a block of the file. */
  private static final long[] OBJECTS =
      LongStream.concat(LongStream.range(FROM_ID, FROM_ID + Ids.SLOTS), LongStream.of(TO_ID - 1))
          .toArray();

  private static final int VALUE_BYTES = 100_000;

  private final ByteArrayOutputStream written = new ByteArrayOutputStream();
  private final List<Long> found = new ArrayList<>();
  private long lostIds;
  private int scans;
  private int fileReads;

  @Test
  void whatAFileWithoutItsIndexHidesIsNotTriedIdById() {
    rebuild(1);
    assertThat(found).isEmpty();
    assertThat(lostIds).isEqualTo(TO_ID - FROM_ID);
    assertThat(scans).isLessThan(10 * PAGES);
    assertThat(fileReads).isLessThan(10);
  }

  @Test
  void aDamagedBlockOfAFileCostsNoMoreThanItsNeighbourhood() {
    rebuild(10L * VALUE_BYTES);
    assertThat(found).hasSizeGreaterThanOrEqualTo(OBJECTS.length - 2).isSorted();
  }

  /** The file is damaged so many bytes before its end. */
  private void rebuild(long beforeEnd) {
    HistoryStore disk =
        new HistoryStore() {
          @Override
          public boolean write(long file, Consumer<Sink> contents) {
            contents.accept(written::write);
            return true;
          }

          @Override
          public boolean read(long file, long offset, byte[] into) {
            fileReads++;
            System.arraycopy(written.toByteArray(), (int) offset, into, 0, into.length);
            long damaged = written.size() - beforeEnd;
            return damaged < offset || damaged >= offset + into.length;
          }
        };
    HistoryFile.Image image =
        HistoryFileWriter.write(
            disk,
            1,
            visitor -> {
              for (long id : OBJECTS) {
                visitor.visit(id, 1, new byte[VALUE_BYTES], 0, VALUE_BYTES);
              }
            });
    List<HistoryFile> files = List.of(new HistoryFile(disk, Objects.requireNonNull(image)));
    ShardChanges none = new ShardChanges(1, 1, TreeMap::new, List.of(), List.of());
    ShardChanges all = new ShardChanges(0, 1, TreeMap::new, files, List.of());
    List<ShardRebuild.Copy> copies =
        List.of(new ShardRebuild.Copy(new LostPages(), none), new ShardRebuild.Copy(null, all));
    Salvage.Visitor visitor =
        new Salvage.Visitor() {
          @Override
          public void visit(long id, byte[] value) {
            found.add(id);
          }

          @Override
          public void onLost(long firstId, long lastId) {
            lostIds += lastId - firstId + 1;
          }
        };
    new ShardRebuild(copies, List.of(all, none), 1, visitor)
        .run(Salvage.NOTHING, Ids.firstOf(1), Ids.firstOf(2));
  }

  private final class LostPages implements StoredObjects {
    @Override
    public void scan(long fromId, long toId, ObjectVisitor visitor) {
      scans++;
      if (fromId < TO_ID && toId > FROM_ID) {
        throw new DamagedBlockException(DamagedBlockException.MANY_PAGES, new IOException());
      }
    }

    @Override
    public void release() {}
  }
}
