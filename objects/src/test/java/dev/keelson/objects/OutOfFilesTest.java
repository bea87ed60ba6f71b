package dev.keelson.objects;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.platform.SocketPlatform;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A program runs out of file descriptors for a while. */
@EnabledOnOs(OS.LINUX)
class OutOfFilesTest {
  @Test
  void aWarningMeanwhileBreaksNoTimeZone(@TempDir Path folder) throws Exception {
    Programs.run(System.getProperty("java.home"), Workstation.class.getName(), "warn", folder);
  }

  @Test
  void aFirstConnectionMeanwhileIsRefusedAndALaterOneWorks(@TempDir Path folder) throws Exception {
    Programs.run(System.getProperty("java.home"), Newcomer.class.getName(), "connect", folder);
  }

  public static final class Newcomer {
    public static void main(String[] args) throws Exception {
      ClientOptions options = ClientOptions.of(args[1]);
      // They are in a folder here, and in an open jar elsewhere.
      for (String name : List.of("SocketPlatform", "SocketLink", "Watchdog", "ParkedCallers")) {
        String type = SocketPlatform.class.getPackageName() + "." + name;
        Class.forName(type, !name.equals("SocketPlatform"), Newcomer.class.getClassLoader());
      }
      List<FileInputStream> files = Workstation.takeAllDescriptors();
      try {
        var _ = new SocketPlatform(options);
        throw new AssertionError("It was not refused");
      } catch (UnavailableException expected) {
        for (FileInputStream file : files) {
          file.close();
        }
      }
      Database.connect(options).write(tx -> tx.create(new byte[1]));
    }
  }

  public static final class Workstation {
    public static void main(String[] args) throws Exception {
      Database db = Database.connect(ClientOptions.of(args[1]));
      long id = db.update(tx -> tx.create(new byte[1]));
      Semaphore told = new Semaphore(0);
      CountDownLatch loaded = new CountDownLatch(1);
      db.watch(
          new long[] {id},
          _ -> {
            told.release();
            if (loaded.getCount() == 0) {
              throw new IllegalStateException("The client logs this as a warning");
            }
          });
      // Loads the classes, which are in folders here and in open jars elsewhere.
      change(db, id, told);
      change(db, id, told);
      loaded.countDown();

      List<FileInputStream> files = takeAllDescriptors();
      change(db, id, told);
      change(db, id, told);
      for (FileInputStream file : files) {
        file.close();
      }

      System.out.println(ZoneId.of("Asia/Seoul").getRules());
      change(db, id, told);
    }

    private static void change(Database db, long id, Semaphore told) throws InterruptedException {
      db.write(tx -> tx.put(id, new byte[] {(byte) (tx.get(id)[0] + 1)}));
      told.acquire();
    }

    private static List<FileInputStream> takeAllDescriptors() throws Exception {
      String pid = Long.toString(ProcessHandle.current().pid());
      new ProcessBuilder("prlimit", "--nofile=512", "--pid", pid).start().waitFor();
      List<FileInputStream> files = new ArrayList<>();
      try {
        while (true) {
          files.add(new FileInputStream("/dev/null"));
        }
      } catch (IOException noneLeft) {
        return files;
      }
    }
  }
}
