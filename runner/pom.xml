<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>lamplighter</groupId>
    <artifactId>lamplighter-parent</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>lamplighter-runner</artifactId>
  <description>Runs apps on Linux: the guard, cgroups, users, commands, drivers and containers.</description>

  <dependencies>
    <dependency>
      <groupId>lamplighter</groupId>
      <artifactId>lamplighter-apps</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>lamplighter</groupId>
      <artifactId>lamplighter-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>lamplighter</groupId>
      <artifactId>lamplighter-keeper</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-toml</artifactId>
    </dependency>
  </dependencies>
</project>
