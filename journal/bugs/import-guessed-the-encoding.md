# Import changed damaged UTF-16, and refused padded gzip (K62)

**Found by** an independent model tester.

**How it showed.** A UTF-16 file with half a surrogate pair was imported with other text. A gzip file that was padded with zeros was refused.

**Cause.** Jackson detected the encoding, and its UTF-16 reader replaces what it cannot decode. Commons Compress takes padding for garbage. It was also said to refuse an empty extra field, but took the one that was tried.

**Fix.** The JDK's strict UTF-8 decoder reads every file, with no detection. `GzipInput` reads the frame of each member around the JDK's inflater, since neither library both notices
a damaged later member and takes all sound files. Commons Compress is no longer needed.

**Test.** `TransferTest.textInAnotherEncodingIsRefused` and `DataCommandsTest.gzippedFilesAreReadAndWrittenAndDamageIsNamed`.

**Cost.** Sound UTF-16 and UTF-32, which were read although the manual asks for UTF-8, must be converted first.
