<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.switchyard</groupId>
    <artifactId>switchyard-parent</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>switchyard-raft</artifactId>
  <description>Replicated logs on Apache Ratis, behind the rejoin gate.</description>
  <properties>
    <!-- Its tests run side by side in one JVM, by junit-platform.properties. -->
    <forks>1</forks>
  </properties>
  <dependencies>
    <dependency>
      <groupId>dev.switchyard</groupId>
      <artifactId>switchyard-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.ratis</groupId>
      <artifactId>ratis-server</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.switchyard</groupId>
      <artifactId>switchyard-test-support</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
