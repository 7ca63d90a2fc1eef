<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.switchyard</groupId>
    <artifactId>switchyard-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>switchyard-core</artifactId>
  <description>The pure state machines: control, partition, worker and ledger.</description>
  <dependencies>
    <dependency>
      <groupId>dev.switchyard</groupId>
      <artifactId>switchyard-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.switchyard</groupId>
      <artifactId>switchyard-job-api</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
