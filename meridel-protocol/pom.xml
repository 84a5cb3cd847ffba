<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.meridel</groupId>
    <artifactId>meridel-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>meridel-protocol</artifactId>
  <description>Streams, sequencing, replication, delivery, membership, stability and retention</description>

  <dependencies>
    <dependency>
      <groupId>io.meridel</groupId>
      <artifactId>meridel-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>io.meridel</groupId>
      <artifactId>meridel-storage</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.meridel</groupId>
      <artifactId>meridel-storage</artifactId>
      <version>${project.version}</version>
      <classifier>simulated</classifier>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
