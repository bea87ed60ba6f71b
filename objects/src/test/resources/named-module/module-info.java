module tool {
  requires keelson.objects;

  opens tool to
      keelson.objects;
}
