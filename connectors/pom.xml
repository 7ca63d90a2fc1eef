<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.switchyard</groupId>
    <artifactId>switchyard-parent</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>switchyard-connectors</artifactId>
  <description>Events in from files and Kafka; totals out to files and PostgreSQL.</description>
  <dependencies>
    <dependency>
      <groupId>dev.switchyard</groupId>
      <artifactId>switchyard-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka-clients</artifactId>
      <version>4.4.0</version>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
      <version>42.7.15</version>
    </dependency>
    <!-- For a file's ACL, which the JDK cannot read on Linux. -->
    <dependency>
      <groupId>net.java.dev.jna</groupId>
      <artifactId>jna-platform</artifactId>
      <version>5.18.1</version>
    </dependency>
    <!-- The annotations in the PostgreSQL driver, without which javac warns. -->
    <dependency>
      <groupId>org.checkerframework</groupId>
      <artifactId>checker-qual</artifactId>
      <version>4.3.1</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>
</project>
