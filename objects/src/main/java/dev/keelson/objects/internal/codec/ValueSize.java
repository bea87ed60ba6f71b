package dev.keelson.objects.internal.codec;

import dev.keelson.client.internal.heap.HeapMeter;

/** Measures typed values. It is here because applications open their records to this module. */
public final class ValueSize {
  private static final HeapMeter METER = new HeapMeter(field -> field.trySetAccessible());

  private ValueSize() {}

  public static long of(Object value) {
    return METER.measure(value);
  }
}
