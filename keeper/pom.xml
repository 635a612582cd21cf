<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>lamplighter</groupId>
    <artifactId>lamplighter-parent</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>lamplighter-keeper</artifactId>
  <description>The process that serves volumes to a box's containers through FUSE.</description>

  <dependencies>
    <dependency>
      <groupId>lamplighter</groupId>
      <artifactId>lamplighter-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>lamplighter</groupId>
      <artifactId>lamplighter-volume</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>lamplighter</groupId>
      <artifactId>lamplighter-protocol</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
