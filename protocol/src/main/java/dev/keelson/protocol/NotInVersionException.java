package dev.keelson.protocol;

/** A value has something that the version it was to be written in lacks. See {@link Since}. */
public final class NotInVersionException extends RuntimeException {
  NotInVersionException(String what, FormatVersion since) {
    super(what + " needs Keelson " + since.release() + " or later");
  }
}
