<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.switchyard</groupId>
    <artifactId>switchyard-parent</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>switchyard-worker</artifactId>
  <description>The child process that runs one job version.</description>
  <dependencies>
    <dependency>
      <groupId>dev.switchyard</groupId>
      <artifactId>switchyard-core</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
