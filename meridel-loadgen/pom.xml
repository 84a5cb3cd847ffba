<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.meridel</groupId>
    <artifactId>meridel-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>meridel-loadgen</artifactId>
  <description>The load generator</description>

  <dependencies>
    <dependency>
      <groupId>io.meridel</groupId>
      <artifactId>meridel-devcluster</artifactId>
    </dependency>
    <dependency>
      <groupId>io.meridel</groupId>
      <artifactId>meridel-checker</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
  </dependencies>
</project>
