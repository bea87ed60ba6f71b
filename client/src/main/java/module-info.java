/**
 * The workstation library, on ids and bytes. Keelson's own tools reach its internals by class path.
 */
@SuppressWarnings("module") // keelson.objects is compiled later.
module keelson.client {
  requires transitive keelson.protocol;
  requires static java.management;

  exports dev.keelson.client;
  exports dev.keelson.client.internal.draft to
      keelson.objects;
  exports dev.keelson.client.internal.format to
      keelson.objects;
  exports dev.keelson.client.internal.heap to
      keelson.objects;
  exports dev.keelson.client.internal.editing to
      keelson.objects;
  exports dev.keelson.client.internal.index to
      keelson.objects;
  exports dev.keelson.client.internal.session to
      keelson.objects;
  exports dev.keelson.client.internal.table to
      keelson.objects;
  exports dev.keelson.client.internal.txn to
      keelson.objects;
  exports dev.keelson.client.internal.view to
      keelson.objects;
  // For the codecs of their records.
  exports dev.keelson.client.internal.cachefile to
      keelson.protocol;
  exports dev.keelson.client.internal.work to
      keelson.protocol;

  uses dev.keelson.client.internal.index.StoredForms;
}
