<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.switchyard</groupId>
    <artifactId>switchyard-parent</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>switchyard-conversion</artifactId>
  <description>Turns what releases 0.1 to 0.4 stored into today's state, once.</description>
  <dependencies>
    <dependency>
      <groupId>dev.switchyard</groupId>
      <artifactId>switchyard-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
