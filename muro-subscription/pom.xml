<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.muro</groupId>
    <artifactId>muro-parent</artifactId>
    <version>0.7.0-dev</version>
  </parent>
  <artifactId>muro-subscription</artifactId>

  <dependencies>
    <dependency>
      <groupId>dev.muro</groupId>
      <artifactId>muro-backup</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.muro</groupId>
      <artifactId>muro-engine</artifactId>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
    </dependency>
    <!-- javac needs the annotations on pgjdbc's classes. -->
    <dependency>
      <groupId>org.checkerframework</groupId>
      <artifactId>checker-qual</artifactId>
    </dependency>
  </dependencies>
</project>
