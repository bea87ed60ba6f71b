package dev.keelson.cli.transfer;

import dev.keelson.protocol.Input;
import dev.keelson.protocol.Output;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * One pass of a distribution sort: records go into buckets on disk, from any number of threads.
 * Each bucket is a chain of blocks, so memory holds only the last block of each.
 */
final class Buckets implements Closeable {
  static final int BITS = 8;
  static final int COUNT = 1 << BITS;

  /** Takes the next record from the input. */
  interface Visitor {
    void visit(Input records) throws IOException;
  }

  /** Every task may fill two sets of buckets. */
  private static final int BLOCK_BYTES = 28 << 10;

  private final FileChannel file;
  private final AtomicLong end = new AtomicLong();
  private final Bucket[] buckets = new Bucket[COUNT];

  Buckets(Scratch scratch) throws IOException {
    file = scratch.file();
    Arrays.setAll(buckets, _ -> new Bucket());
  }

  Bucket get(int number) {
    return buckets[number];
  }

  /** Gives the disk space back. */
  @Override
  public void close() throws IOException {
    file.close();
  }

  final class Bucket {
    /** It begins with the offset and the length of the block before, which is 0 for none. */
    private Output block = startBlock(0, 0);

    private long records;
    private long writtenBytes;

    private static Output startBlock(long previousOffset, int previousLength) {
      Output block = new Output();
      block.writeVarLong(previousOffset);
      block.writeVarLong(previousLength);
      return block;
    }

    synchronized void add(Consumer<Output> record) throws IOException {
      record.accept(block);
      records++;
      if (block.size() >= BLOCK_BYTES) {
        long offset = end.getAndAdd(block.size());
        Scratch.write(file, ByteBuffer.wrap(block.array(), 0, block.size()), offset);
        writtenBytes += block.size();
        block = startBlock(offset, block.size());
      }
    }

    synchronized long records() {
      return records;
    }

    synchronized long bytes() {
      return writtenBytes + block.size();
    }

    /** Visits the records in no particular order. */
    synchronized void forEach(Visitor visitor) throws IOException {
      for (byte[] bytes = block.toArray(); bytes.length > 0; ) {
        Input in = Input.ofOwn(bytes, 0, bytes.length);
        long previousOffset = in.readVarLong();
        int previousLength = (int) in.readVarLong();
        while (in.remaining() > 0) {
          visitor.visit(in);
        }
        bytes = Scratch.read(file, previousOffset, previousLength);
      }
    }
  }
}
