package dev.keelson.torture.upgrade;

import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import java.nio.file.Path;

/** A program of the next release that keeps one client open across the finish of the upgrade. */
final class EagerTool {
  private EagerTool() {}

  public static void main(String[] arguments) {
    ClientOptions options = ClientOptions.of(arguments[0]).withCredentials(Path.of(arguments[1]));
    try (Admin admin = Admin.connect(options)) {
      try {
        admin.setOldestClient("0.1");
      } catch (KeelsonException e) {
        System.out.println("before: " + e.getMessage());
      }
      admin.finishUpgrade();
      admin.setOldestClient("0.1");
      System.out.println("after: done");
    }
  }
}
