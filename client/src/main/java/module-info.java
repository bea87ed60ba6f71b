/**
 * The workstation library, on ids and bytes. Keelson's own tools reach its internals by class path.
 */
module keelson.client {
  requires transitive keelson.protocol;

  exports dev.keelson.client;
  // For the codec of its records.
  exports dev.keelson.client.internal.cachefile to
      keelson.protocol;
}
