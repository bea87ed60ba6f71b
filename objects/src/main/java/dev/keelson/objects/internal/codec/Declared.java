package dev.keelson.objects.internal.codec;

import java.lang.reflect.GenericArrayType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A Java type with its type variables filled in.
 *
 * @param arguments the type arguments, or an array's element type
 */
public record Declared(Class<?> raw, List<Declared> arguments) {
  /** Ends a record that contains itself with ever longer arguments. */
  private static final int MOST_CLASSES = 64;

  public static Declared of(Class<?> type) {
    return new Declared(type, type.isArray() ? List.of(of(type.componentType())) : List.of());
  }

  /** The type of one of this type's fields. */
  public Declared resolve(Type type) {
    Declared resolved =
        switch (type) {
          case Class<?> plain -> of(plain);
          case ParameterizedType generic ->
              new Declared(
                  (Class<?>) generic.getRawType(),
                  Stream.of(generic.getActualTypeArguments()).map(this::resolve).toList());
          case GenericArrayType array -> {
            Declared element = resolve(array.getGenericComponentType());
            yield new Declared(element.raw.arrayType(), List.of(element));
          }
          case TypeVariable<?> variable when !arguments.isEmpty() ->
              arguments.get(List.of(raw.getTypeParameters()).indexOf(variable));
          default -> throw unsupported(type.getTypeName());
        };
    if (resolved.classCount() > MOST_CLASSES) {
      throw new IllegalArgumentException("its type arguments grow without end");
    }
    return resolved;
  }

  /** A direct subtype of this interface, with the arguments that it hands on to it. */
  public Declared subtype(Class<?> subtype) {
    Map<Type, Declared> handedOn = new HashMap<>();
    for (Type parent : subtype.getGenericInterfaces()) {
      if (parent instanceof ParameterizedType generic && generic.getRawType().equals(raw)) {
        for (int i = 0; i < arguments.size(); i++) {
          handedOn.put(generic.getActualTypeArguments()[i], arguments.get(i));
        }
      }
    }
    List<Type> variables = List.of(subtype.getTypeParameters());
    return handedOn.keySet().containsAll(variables)
        ? new Declared(subtype, variables.stream().map(handedOn::get).toList())
        : of(subtype);
  }

  @Override
  public String toString() {
    return raw.isArray() || arguments.isEmpty()
        ? raw.getTypeName()
        : arguments.stream()
            .map(Declared::toString)
            .collect(Collectors.joining(", ", raw.getTypeName() + "<", ">"));
  }

  private int classCount() {
    return 1 + arguments.stream().mapToInt(Declared::classCount).sum();
  }

  public static IllegalArgumentException unsupported(String type) {
    return new IllegalArgumentException(
        type
            + " cannot be stored. Use primitives, String, BigDecimal, BigInteger, UUID, java.time"
            + " values, Blob, enums, records, sealed interfaces of records, Ref, Index, RefSet, Sum, Table, Optional,"
            + " arrays, List, Set, SortedSet, EnumSet, Map or SortedMap. A generic record needs its"
            + " type arguments, so it can only be nested in another.");
  }
}
