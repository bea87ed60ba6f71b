/** Typed objects. An application opens the packages of its records to this module. */
module keelson.objects {
  requires transitive com.fasterxml.jackson.databind;
  requires transitive keelson.client;
  requires com.fasterxml.jackson.dataformat.cbor;

  exports dev.keelson.objects;

  provides dev.keelson.client.internal.index.StoredForms with
      dev.keelson.objects.internal.structures.TypedForms;
}
