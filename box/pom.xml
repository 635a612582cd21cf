<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>lamplighter</groupId>
    <artifactId>lamplighter-parent</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>lamplighter-box</artifactId>
  <description>The box agent and its apps.</description>

  <dependencies>
    <dependency>
      <groupId>lamplighter</groupId>
      <artifactId>lamplighter-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>lamplighter</groupId>
      <artifactId>lamplighter-runner</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
