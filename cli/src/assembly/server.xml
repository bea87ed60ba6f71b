<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>server</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <baseDirectory>keelson-${project.version}-server</baseDirectory>
  <files>
    <file>
      <source>../keelson</source>
      <fileMode>0755</fileMode>
    </file>
    <file>
      <!-- Names the folder in lib, so that an archive can be unpacked over another. -->
      <source>../protocol/src/main/resources/dev/keelson/protocol/release.txt</source>
      <outputDirectory>lib</outputDirectory>
      <filtered>true</filtered>
    </file>
  </files>
  <fileSets>
    <fileSet>
      <directory>../docs</directory>
      <outputDirectory>docs</outputDirectory>
    </fileSet>
    <fileSet>
      <directory>src/main/resources/dev/keelson/cli</directory>
      <includes>
        <include>*.options</include>
      </includes>
      <outputDirectory>lib/${project.version}</outputDirectory>
    </fileSet>
  </fileSets>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib/${project.version}</outputDirectory>
    </dependencySet>
  </dependencySets>
</assembly>
