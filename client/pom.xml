<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.switchyard</groupId>
    <artifactId>switchyard-parent</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>switchyard-client</artifactId>
  <description>The Java client.</description>
  <dependencies>
    <dependency>
      <groupId>dev.switchyard</groupId>
      <artifactId>switchyard-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-source-plugin</artifactId>
        <version>3.4.0</version>
        <executions>
          <execution>
            <goals>
              <goal>jar-no-fork</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
