<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.meridel</groupId>
    <artifactId>meridel-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>meridel-checker</artifactId>
  <description>The history checker, which depends on no other module</description>
</project>
