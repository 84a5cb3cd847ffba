<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.meridel</groupId>
    <artifactId>meridel-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>meridel-cli</artifactId>
  <description>The meridel command, the local cluster and the load generator</description>

  <dependencies>
    <dependency>
      <groupId>io.meridel</groupId>
      <artifactId>meridel-server</artifactId>
    </dependency>
    <dependency>
      <groupId>io.meridel</groupId>
      <artifactId>meridel-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.meridel</groupId>
      <artifactId>meridel-checker</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
    </dependency>
  </dependencies>
</project>
