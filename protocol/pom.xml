<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.keelson</groupId>
    <artifactId>keelson</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>keelson-protocol</artifactId>
  <description>Ids, messages and their encoding</description>

  <properties>
    <maven.compiler.release>${workstation.release}</maven.compiler.release>
  </properties>

  <build>
    <resources>
      <resource>
        <!-- Fills in the release. -->
        <directory>src/main/resources</directory>
        <filtering>true</filtering>
      </resource>
    </resources>
  </build>
</project>
