<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.meridel</groupId>
    <artifactId>meridel-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>meridel-core</artifactId>
  <description>The deterministic protocol state machine and the log format</description>

  <dependencies>
    <dependency>
      <groupId>io.meridel</groupId>
      <artifactId>meridel-wire</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
    </dependency>
  </dependencies>
</project>
