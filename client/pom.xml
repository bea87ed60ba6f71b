<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.keelson</groupId>
    <artifactId>keelson</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>keelson-client</artifactId>
  <description>The workstation library: transactions on a cache that outlives them</description>

  <properties>
    <maven.compiler.release>${workstation.release}</maven.compiler.release>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.keelson</groupId>
      <artifactId>keelson-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
