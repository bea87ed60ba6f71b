package dev.keelson.server.history;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Since;
import dev.keelson.protocol.Version;
import dev.keelson.server.history.files.FileSet;
import dev.keelson.server.history.files.HistoryFile;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import dev.keelson.server.wire.PinHold;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a checkpoint records of a node's {@link History}.
 *
 * @param generation the number of the generation that the checkpoint begins
 * @param commitNumber the last that the commit log had
 * @param pins those of release 0.4.0, until the ledger has taken them over
 */
public record HistoryImage(
    long generation,
    long cutMillis,
    long commitNumber,
    List<SpanImage> spans,
    List<ShardImage> shards,
    @Since(FormatVersion.V0_4) List<PinHold> pins) {

  public static final HistoryImage EMPTY =
      new HistoryImage(0, 0, 0, List.of(), List.of(), List.of());

  public HistoryImage withPins(List<PinHold> held) {
    return new HistoryImage(generation, cutMillis, commitNumber, spans, shards, held);
  }

  /** With a span whose file has been written, in place of what was listed of it. */
  HistoryImage with(SpanImage saved) {
    return new HistoryImage(
        generation,
        cutMillis,
        commitNumber,
        Stream.concat(spans.stream().filter(span -> span.first != saved.first), Stream.of(saved))
            .sorted(Comparator.comparingLong(SpanImage::first))
            .toList(),
        shards,
        pins);
  }

  /** A {@link Span}. */
  public record SpanImage(
      long first,
      long last,
      long openedMillis,
      long closedMillis,
      List<Coverage> coverage,
      List<HistoryFile.Image> files,
      @Since(FormatVersion.V0_5) FileSet.Listing listing,
      @Since(value = FormatVersion.V0_7, droppable = true) long shrunkBytes) {
    SpanImage with(List<HistoryFile.Image> written) {
      return new SpanImage(
          first,
          last,
          openedMillis,
          closedMillis,
          coverage,
          written,
          FileSet.Listing.NONE,
          shrunkBytes);
    }
  }

  /** The commit numbers at which a shard is read from a span. */
  public record Coverage(int shard, long from, long through) {}

  /**
   * A {@link ShardHistory}.
   *
   * @param gaps the start and the end of each
   * @param needsMending see {@link ShardHistory.Mending}
   */
  public record ShardImage(
      int shard,
      long forgotten,
      long[] gaps,
      List<PatchImage> patches,
      @Since(FormatVersion.V0_5) List<ArchiveImage> archives,
      @Since(value = FormatVersion.V0_7, droppable = true) boolean needsMending) {}

  /** An {@link Archive}. */
  public record ArchiveImage(long[] numbers, long base, List<HistoryFile.Image> files) {}

  /**
   * A {@link ShardHistory.Patch}. Up to 0.4.0, one without length was a copy of the shard for a
   * pin.
   */
  public record PatchImage(
      Stretch stretch,
      List<HistoryFile.Image> files,
      @Since(FormatVersion.V0_5) FileSet.Listing listing) {}

  /**
   * The commits after one number and through another. Its times are those of {@link
   * History#nowMillis}, or between nodes relative to the present.
   *
   * @param openedMillis a time by which the first number had been reached, or else {@link
   *     Long#MAX_VALUE}
   * @param closedMillis the same for the other
   */
  public record Stretch(long from, long through, long openedMillis, long closedMillis) {
    private static final Codec<Stretch> CODEC = Codec.of(Stretch.class);

    public static Stretch in(ReadResult result) {
      return CODEC.decode(result.versions().getFirst().bytes());
    }

    ReadResult asResult(long call) {
      return new ReadResult(call, Status.OK, List.of(Version.value(0, 0, CODEC.encode(this))), 0);
    }

    Stretch shiftedBy(long millis) {
      return new Stretch(from, through, shift(openedMillis, millis), shift(closedMillis, millis));
    }

    private static long shift(long time, long millis) {
      return time == Long.MAX_VALUE ? time : time + millis;
    }

    Stretch part(long start, long end) {
      return new Stretch(start, end, start == from ? openedMillis : Long.MAX_VALUE, closedMillis);
    }
  }
}
