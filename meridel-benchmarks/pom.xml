<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.meridel</groupId>
    <artifactId>meridel-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>meridel-benchmarks</artifactId>
  <description>Benchmarks against Kafka and JGroups, and the merge benchmark</description>

  <dependencies>
    <dependency>
      <groupId>io.meridel</groupId>
      <artifactId>meridel-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka_2.13</artifactId>
      <version>4.4.0</version>
    </dependency>
    <dependency>
      <groupId>org.jgroups</groupId>
      <artifactId>jgroups</artifactId>
      <version>5.5.7.Final</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- target/lib and the module's own jar are the class path of bin/benchmark. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
