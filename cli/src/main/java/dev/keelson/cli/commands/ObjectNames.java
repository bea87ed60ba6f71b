package dev.keelson.cli.commands;

import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.Units;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.View;
import dev.keelson.objects.Document;
import dev.keelson.objects.WrongTypeException;
import dev.keelson.protocol.Ids;
import org.jspecify.annotations.Nullable;

/** How a command line names an object: by a root, or by its id. */
public final class ObjectNames {
  private ObjectNames() {}

  public static long idOf(View view, String name) {
    try {
      return view.root(name).orElseGet(() -> parseId(name));
    } catch (AccessDeniedException noRootOfItsOwn) {
      if (name.matches("[0-9]+")) {
        return parseId(name);
      }
      throw noRootOfItsOwn;
    }
  }

  /** An object's type, or what it is instead. */
  public static String typeOf(byte @Nullable [] bytes) {
    if (bytes == null) {
      return "(deleted)";
    }
    try {
      return Document.decode(bytes).type();
    } catch (WrongTypeException e) {
      return "(" + Units.bytes(bytes.length) + " of plain bytes)";
    }
  }

  private static long parseId(String name) {
    if (!name.matches("[0-9]{1,18}") || !Ids.isValid(Long.parseLong(name))) {
      throw new CommandException(
          "\"" + name + "\" is neither a root nor an object id. `keelson roots` lists the roots.");
    }
    return Long.parseLong(name);
  }
}
