package dev.keelson.objects.internal.codec;

import java.lang.reflect.Array;

/**
 * Reads and writes the elements of arrays of primitives. Those that geometry uses are not boxed.
 */
final class PrimitiveArrays {
  private PrimitiveArrays() {}

  static Object read(Scalar element, Decoding in, int size) {
    Object array = Array.newInstance(element.type(), size);
    switch (array) {
      case double[] values -> {
        for (int i = 0; i < size; i++) {
          values[i] = element.readDouble(in);
        }
      }
      case float[] values -> {
        for (int i = 0; i < size; i++) {
          values[i] = element.readFloat(in);
        }
      }
      case int[] values -> {
        for (int i = 0; i < size; i++) {
          values[i] = element.readInt(in);
        }
      }
      default -> {
        for (int i = 0; i < size; i++) {
          Array.set(array, i, Items.read(element, in));
        }
      }
    }
    return array;
  }

  static void write(Scalar element, Encoding out, Object array) {
    switch (array) {
      case double[] values -> {
        for (double value : values) {
          out.float64(value);
        }
      }
      case float[] values -> {
        for (float value : values) {
          out.float64(value);
        }
      }
      case int[] values -> {
        for (int value : values) {
          out.integer(value);
        }
      }
      case char[] values -> {
        for (int i = 0; i < values.length; i++) {
          if (i + 1 < values.length && Character.isSurrogatePair(values[i], values[i + 1])) {
            out.integer(values[i]);
            out.integer(values[++i]);
          } else {
            element.write(out, values[i]);
          }
        }
      }
      default -> {
        for (int i = 0; i < Array.getLength(array); i++) {
          element.write(out, Array.get(array, i));
        }
      }
    }
  }
}
