<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.meridel</groupId>
    <artifactId>meridel-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>meridel-storage</artifactId>
  <description>The log, its manifest and its tables</description>

  <dependencies>
    <dependency>
      <groupId>io.meridel</groupId>
      <artifactId>meridel-wire</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- Other modules' tests use the log fixture. The build of bin/meridel skips tests, but resolves their dependencies. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <id>default-jar</id>
            <configuration>
              <excludes>
                <exclude>io/meridel/storage/simulated/**</exclude>
              </excludes>
            </configuration>
          </execution>
          <!-- The simulated disk is for this module's tests and the simulator, and no part of the product. -->
          <execution>
            <id>simulated-jar</id>
            <goals>
              <goal>jar</goal>
            </goals>
            <configuration>
              <classifier>simulated</classifier>
              <includes>
                <include>io/meridel/storage/simulated/**</include>
              </includes>
            </configuration>
          </execution>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
            <configuration>
              <skip>false</skip>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
