<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.keelson</groupId>
    <artifactId>keelson</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>keelson-audit</artifactId>
  <description>An independent check of the promises, and power cuts</description>

  <dependencies>
    <dependency>
      <!-- For NextRelease. No load or checker is shared. -->
      <groupId>dev.keelson</groupId>
      <artifactId>keelson-torture</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
