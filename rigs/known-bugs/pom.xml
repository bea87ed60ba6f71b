<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.keelson</groupId>
    <artifactId>keelson</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>keelson-known-bugs</artifactId>
  <description>A test for each open bug, which is expected to fail</description>

  <properties>
    <!-- Cases declare the same records twice, as an older and a newer tool do. -->
    <errorprone.options>-Xep:ArrayRecordComponent:OFF -Xep:SameNameButDifferent:OFF</errorprone.options>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.keelson</groupId>
      <artifactId>keelson-cli</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
