<?xml version="1.0" encoding="UTF-8"?>
<!-- A project of your own, with no parent: copy it. scripts/check-artifacts builds it. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>com.example</groupId>
  <artifactId>billing</artifactId>
  <version>1</version>
  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <switchyard.version>0.7.0</switchyard.version>
  </properties>
  <dependencies>
    <!-- To write a job. The worker supplies it at run time. -->
    <dependency>
      <groupId>dev.switchyard</groupId>
      <artifactId>switchyard-job-api</artifactId>
      <version>${switchyard.version}</version>
      <scope>provided</scope>
    </dependency>
    <!-- To send events. -->
    <dependency>
      <groupId>dev.switchyard</groupId>
      <artifactId>switchyard-client</artifactId>
      <version>${switchyard.version}</version>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <version>5.14.5</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-resources-plugin</artifactId>
        <version>3.5.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.16.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <version>3.6.1</version>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <version>3.5.1</version>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.11.0</version>
      </plugin>
    </plugins>
  </build>
</project>
