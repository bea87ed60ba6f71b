# Small faults of the set-up, the archives and the object page

Independent model testers found these in 0.6.0. All are fixed.

| symptom | cause | fix, and what else was weighed |
|---|---|---|
| Half of a 64 GB server was a heap just too large for compressed pointers | With `MaxRAMPercentage`, the JVM gives up compressed pointers rather than cap the heap, unless they are named | `node.options` names them, which caps the default near 30 GB. An explicit `-Xmx` still wins. A cap in the launcher would have needed a second copy for local clusters |
| A collector in `JAVA_TOOL_OPTIONS` stopped a node from starting | The options named G1 too | `-XX:+AlwaysActAsServerClassMachine` makes G1 the default without naming it. Just dropping the flag would give the serial collector on one core |
| Each killed node left lz4's library in the temporary folder | lz4-java deletes it at an orderly exit, and otherwise an hour later | The node unlinks its own copy once loaded. The compressor in plain Java needs no file, but [took 2.4 times as long](../decisions/pulled-pages.md) |
| "Unknown token" for a path without quotes, curly quotes, or `50GB` | The parser's own words | The message has the column and the four rules of the syntax. Guessing which rule was broken was not built. A site node's file had a reader of its own, and now shares `SettingsFile` |
| `init` gave the admin no `browser.p12` | Only `credentials issue` wrote it | One method writes every person's folder |
| `pip install` from a git URL gave a package without jars | Only the archives have them | A checkout has a `setup.py` that refuses, and names the archive. Building the jars from pip would need a JDK and Maven there |
| 111 of the server archive's 263 links led nowhere | They lead to tests and the journal | The build turns those into plain text, and adds the changelog. Shipping the journal would have moved the broken links into it |
| Different keys looked equal on the object page | Zero-width and direction characters, other spaces, and runs of spaces | Every text of both pages shows such characters by their code. That includes the joiner inside some emoji |
| The page showed 64 bytes of a blob, `15e299`, an internal object for id 64, and refused `1,100` or a root's name without a reason | | A blob grows as a list does. The form takes a root's name or a grouped number, and otherwise says what it wants |
