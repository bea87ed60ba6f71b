<?xml version="1.0" encoding="UTF-8"?>
<!-- The Python package, with the jars of the bridge inside it. -->
<component xmlns="http://maven.apache.org/ASSEMBLY-COMPONENT/2.2.0">
  <fileSets>
    <fileSet>
      <directory>../python</directory>
      <outputDirectory>python</outputDirectory>
      <includes>
        <include>pyproject.toml</include>
        <include>keelson/*.py</include>
        <include>keelson/py.typed</include>
      </includes>
    </fileSet>
  </fileSets>
  <dependencySets>
    <dependencySet>
      <outputDirectory>python/keelson/jars/${project.version}</outputDirectory>
      <useStrictFiltering>true</useStrictFiltering>
      <includes>
        <include>dev.keelson:keelson-protocol</include>
        <include>dev.keelson:keelson-client</include>
        <include>dev.keelson:keelson-objects</include>
        <include>dev.keelson:keelson-bridge</include>
        <include>org.jspecify:jspecify</include>
        <include>com.fasterxml.jackson.core:*</include>
        <include>com.fasterxml.jackson.dataformat:jackson-dataformat-cbor</include>
      </includes>
    </dependencySet>
  </dependencySets>
</component>
