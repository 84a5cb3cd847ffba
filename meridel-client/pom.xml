<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.meridel</groupId>
    <artifactId>meridel-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>meridel-client</artifactId>
  <description>The Java client</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.meridel</groupId>
      <artifactId>meridel-wire</artifactId>
    </dependency>
  </dependencies>
</project>
