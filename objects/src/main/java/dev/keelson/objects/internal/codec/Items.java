package dev.keelson.objects.internal.codec;

import dev.keelson.objects.internal.cbor.Cbor;
import org.jspecify.annotations.Nullable;

/**
 * Reads, writes and checks an item that may be null.
 *
 * <p>Each method names the commonest bindings, which the compiler then inlines. A call through the
 * interface would cost more than the number or reference that it handles.
 */
@SuppressWarnings("IfChainToSwitch") // A switch on types is slower.
final class Items {
  private Items() {}

  static @Nullable Object read(Binding binding, Decoding in) {
    if (in.take(Cbor.NULL) || in.take(Cbor.UNDEFINED)) {
      return binding.whenNull();
    } else if (binding instanceof Scalars.Reference reference) {
      return reference.read(in);
    } else if (binding instanceof Scalars.Int whole) {
      return whole.read(in);
    } else if (binding instanceof Scalars.Real real) {
      return real.read(in);
    }
    return binding.read(in);
  }

  static void write(Binding binding, Encoding out, @Nullable Object value) {
    if (value == null) {
      out.put(Cbor.NULL);
    } else if (binding instanceof Scalars.Reference reference) {
      reference.write(out, value);
    } else if (binding instanceof Scalars.Int whole) {
      whole.write(out, value);
    } else if (binding instanceof Scalars.Real real) {
      real.write(out, value);
    } else {
      binding.write(out, value);
    }
  }
}
