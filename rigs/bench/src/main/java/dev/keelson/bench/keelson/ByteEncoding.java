package dev.keelson.bench.keelson;

import dev.keelson.bench.ship.Head;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;

/** Heads and parts as bytes, in which the store sees no references. */
final class ByteEncoding implements Encoding {
  private final View view;
  private final byte[] buffer = new byte[Head.MAX_BYTES];

  ByteEncoding(View view) {
    this.view = view;
  }

  @Override
  public View raw() {
    return view;
  }

  @Override
  public boolean readHead(long id, Head into) {
    return into.parse(buffer, view.read(id, buffer));
  }

  @Override
  public int readPart(long id, byte[] into) {
    return view.read(id, into);
  }

  @Override
  public void writeHead(long id, Head head) {
    writePart(id, head.toBytes());
  }

  @Override
  public void writePart(long id, byte[] value) {
    ((Transaction) view).put(id, value);
  }

  @Override
  public long createHead(Head head, long near) {
    return createPart(head.toBytes(), near);
  }

  @Override
  public long createPart(byte[] value, long near) {
    var tx = (Transaction) view;
    return near == APART ? tx.createApart(value) : tx.create(value, near);
  }
}
